# The job under test. `python3 -m verification job` puts RECORDER, RUN_MS and HANGS in front of it.
read -r boot </proc/sys/kernel/random/boot_id
read -r run </proc/sys/kernel/random/uuid
read -r host </proc/sys/kernel/hostname
# Workers that share an object cache are one machine.
read -r cache <.git/objects/info/alternates

# The tree of the files that are really here, whatever the checkout's index and HEAD say.
tree=$(export GIT_INDEX_FILE=.git/verification-index; git add --all --force && git write-tree)
head=$(git rev-parse 'HEAD^{tree}')

report() {
    read -r uptime _ </proc/uptime
    curl --silent --fail --noproxy '*' --max-time 3 --output /dev/null "$RECORDER" --data \
        "build=$TOLLGATE_BUILD&shard=$TOLLGATE_SHARD&shards=$TOLLGATE_SHARDS&told=$TOLLGATE_TREE&tree=$tree\
&head=$head&run=$run&place=$boot$PWD&uptime=$uptime&outcome=$1&host=$host&machine=$boot$cache&cause=$cause"
}

outcome=pass
dice=$((0x${run%%-*}))
[ $((dice % 200)) = 0 ] && outcome=flake test=flaky
for file in */broken-*."$TOLLGATE_SHARD"; do
    [ -e "$file" ] && outcome=fail test=$file
done
for file in */left-*."$TOLLGATE_SHARD"; do
    [ -e "${file%/*}/right-${file##*/left-}" ] && outcome=fail test=$file
done

cause=
[ $((dice / 6000 % 2000)) -lt "$HANGS" ] && cause=chance
for file in */hang-*."$TOLLGATE_SHARD"; do
    [ -e "$file" ] && cause=$file
done

report started
# The next job in this checkout must see neither.
echo "$run" >litter.ignored
echo "$run" >>base/README

if [ "$cause" ]; then
    until report hang; do sleep 1; done
    exec sleep 1d
fi

ms=$((RUN_MS * (85 + dice / 200 % 30) / 100))
[ $outcome = pass ] || ms=$((ms / 2))
sleep "${ms}e-3"

# No result leaves before the recorder has it, so a pass without a report is a breach.
until report $outcome; do sleep 1; done
[ $outcome = pass ] && exit 0
echo "FAILED $test"
exit 1
