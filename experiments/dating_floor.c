// The kernel's cost of looking at, and of dating, each file of a checkout. See journal/file-times.md.
// cc -O2 -o floor experiments/dating_floor.c, and then in the checkout: git ls-files | floor
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { MOST = 4000000 };
static char *paths[MOST];

int main(void) {
    int count = 0;
    while (count < MOST && scanf("%m[^\n]\n", &paths[count]) == 1) count++;
    for (int way = 0; way < 4; way++) {
        int dates = way / 2, by_folder = way % 2, folder = AT_FDCWD;
        struct timespec times[2] = {{time(0), way}, {time(0), way}};
        struct stat facts;
        clock_t began = clock();
        for (int n = 0, last = -1; n < count; n++) {
            char *slash = by_folder ? strrchr(paths[n], '/') : 0;
            int length = slash ? slash + 1 - paths[n] : 0;
            if (by_folder && (length != last || memcmp(paths[n], paths[n - 1], length))) {
                char name[4096];
                snprintf(name, sizeof name, "%.*s.", last = length, paths[n]);
                close(folder);
                folder = open(name, O_PATH);
            }
            char *name = paths[n] + length;
            if (dates ? utimensat(folder, name, times, AT_SYMLINK_NOFOLLOW)
                      : fstatat(folder, name, &facts, AT_SYMLINK_NOFOLLOW))
                return perror(paths[n]), 1;
        }
        printf("%s, by %s: %.2f s of CPU\n", dates ? "date" : "look", by_folder ? "folder" : "path",
               (double)(clock() - began) / CLOCKS_PER_SEC);
    }
}
