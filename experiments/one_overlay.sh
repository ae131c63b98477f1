#!/bin/sh
# Puts a job's checkout and home into one overlay on /, and compares it with a plain folder. It needs root.
# Usage: experiments/one_overlay.sh EMPTY_FOLDER. See journal/sealed-jobs.md.
set -eu
[ "${INSIDE:-}" ] || INSIDE=1 exec unshare --mount "$0" "$(realpath "$1")"
cd "$1"
mkdir -p disk root listed
truncate -s 2G image && mkfs.ext4 -q -N 200000 image && mount -o loop image disk
mkdir -p disk/upper/checkout disk/work disk/plain disk/upper/listed
mount -t overlay overlay -o lowerdir=/,upperdir=disk/upper,workdir=disk/work,redirect_dir=on,volatile root
mount --bind listed root/listed
touch "root$HOME/new" root/listed/file
ln "root$HOME/new" root/checkout/a && echo "A link from the home works."
ln root/listed/file root/checkout/b || echo "One from a listed folder or a cache does not."
mkdir root/checkout/upper root/checkout/work root/checkout/merged
(cd root/checkout && mount -t overlay overlay -o lowerdir=/etc,upperdir=upper,workdir=work merged) ||
    echo "The job can't keep an overlay of its own in the checkout, as a container's builder does."
setpriv --reuid=65534 --regid=65534 --clear-groups unshare -Urm sh -c \
    'mount -t tmpfs t /mnt && cd /mnt && mkdir u w r && mount -t overlay o -o lowerdir=/,upperdir=u,workdir=w r' ||
    echo "An ordinary account can't make that overlay."
for _ in 1 2 3 4 5; do
    for folder in disk/plain root/checkout; do
        python3 - "$folder" <<'END'
import os, sys, time
os.chdir(sys.argv[1])
began, names = time.process_time(), [f"file-{n}" for n in range(20_000)]
for visit in (lambda name: os.close(os.open(name, os.O_CREAT | os.O_WRONLY)), os.stat, os.unlink):
    for name in names:
        visit(name)
print(f"{sys.argv[1]}: {time.process_time() - began:.2f} s of CPU")
END
    done
done
