#!/bin/bash
# Tries each way past the limits of a job's copy of the home, with the kernel alone. Run it as root.
# It works in a folder and in namespaces of its own, as an account that has one user and one group.
if [ -z "$1" ]; then
    top=$(mktemp -d) && cd "$top" || exit
    mkdir -p home/{.cache,old/lib,team/sub} checkout second {upper,work}{1,2,3,4} upper3/team
    touch home/.cache/file home/team/file
    chgrp -R 12345 home/team
    unshare --mount --map-user=1000 --map-group=1000 --keep-caps bash "$OLDPWD/$0" inside
    rm -r "$top"
    exit
fi
try() { printf '%-62s' "$1"; if error=$(eval "$2" 2>&1); then echo ok; else echo "FAILS:${error##*:}"; fi; }
overlay() { mount -t overlay -o "lowerdir=$1,upperdir=upper$2,workdir=work$2,${3-userxattr}" overlay "$1"; }
rename() { perl -e 'rename $ARGV[0], $ARGV[1] or die ": $!\n"' "$@"; }

exec 3<home/.cache
overlay home 1
try "link from a cache that is mounted in the copy" \
    "mount --no-canonicalize --bind /proc/$$/fd/3 home/.cache && ln home/.cache/file checkout/a"
umount home/.cache && rm -r home/.cache && ln -s "/proc/$$/fd/3" home/.cache
try "link from a cache behind a descriptor" "ln home/.cache/file checkout/b"
try "  and a tool can resolve that cache's path" "realpath -e home/.cache/file"
try "rename an old folder" "rename home/old/lib home/old/new"
try "write in another group's folder" "touch home/team/new"
umount home

try "link from a second mount of the same disk" "mount --bind home second && ln second/.cache/file checkout/c"
try "mount an overlay with redirects" "overlay home 2 userxattr,redirect_dir=on 2>/dev/null"

overlay home 3
try "with that group's folder made ahead, write in it" "touch home/team/new"
try "  and in a folder below it" "touch home/team/sub/new"
try "  and change a file in it" "echo >> home/team/file"
try "  and delete that file" "rm home/team/file"
umount home

overlay home/team 4
try "with an overlay on that group's folder, write in it" "touch home/team/new"
try "  and in a folder below it" "touch home/team/sub/new"
