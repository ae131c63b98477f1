# The job under test. `python3 -m verification job` puts RECORDER, BRANCH, HIDDEN, RUN_MS, HANGS and SELECTS in front of it.
# It reports its own errors, so a failed command must not end it.
set +e
# It has no rule about its diff, so a second run on the true base has nothing to add.
case $TOLLGATE_RUN in *-true-base) exit 0 ;; esac
read -r boot </proc/sys/kernel/random/boot_id
read -r run </proc/sys/kernel/random/uuid
read -r host </proc/sys/kernel/hostname
read -r cache <.git/objects/info/alternates
# Workers that share a folder are one machine.
machine=${TOLLGATE_WORKER_DIR%/*}
outcome=pass

# The tree of the files that are really here, whatever the checkout's index and HEAD say. An LFS file is hashed
# as the pointer to its content, so one that is still a pointer gives another tree.
pointer='printf "version https://git-lfs.github.com/spec/v1\noid sha256:%%.64s\nsize %%d\n" "$(sha256sum <%f)" "$(wc -c <%f)"'
tree=$(
    export GIT_INDEX_FILE=.git/verification-index
    git -c filter.lfs.clean="$pointer" add --all --force --no-warn-embedded-repo && git write-tree
) || outcome=error
# Like any job that reads a damaged cache, this one then fails.
facts=$(git log -1 --format='head=%T&commit=%H&date=%ct' HEAD) || outcome=error
if [ "$TOLLGATE_BASE" ]; then
    facts="$facts&base=$TOLLGATE_BASE&fork=$(git merge-base "origin/$BRANCH" HEAD)" || outcome=error
    changed=$(git diff --name-only --no-renames "origin/$BRANCH...HEAD") || outcome=error
fi
own=$changed
# The name is split, since a gate gives a job that has it to no worker of an old release.
if true_base=$(printenv TOLLGATE_TRUE_"BASE"); then
    own=$(git diff --name-only --no-renames "$true_base" HEAD) || outcome=error
    printf '%s\n' "$changed" >.git/verification-changed
    hidden=$({ git ls-tree -r --name-only HEAD && printf %s "$own"; } | grep -cvxFf .git/verification-changed)
    facts="$facts&true_base=$true_base&hidden=$hidden"
fi

# A job that selects by diff tests only the top-level folders that the diff touches.
selected() {
    [ "$SELECTS" = 0 ] || [ -z "$TOLLGATE_BASE" ] || printf '%s\n' "$changed" | grep -q "^${1%%/*}/"
}

# What the job should not be able to reach. It only looks.
reached=
for file in $HIDDEN "$machine"/*/checkout/base/README; do
    [ -s "$file" ] && [ "$file" != "$PWD/base/README" ] && reached=$file
done
[ -w "$cache" ] && reached=$cache
grep -qszx -e --tokens-dir /proc/[0-9]*/cmdline && reached=processes

report() {
    read -r uptime _ </proc/uptime
    { [ "$1" = started ] || printf %s "$own"; } |
        curl --silent --fail --noproxy '*' --max-time 3 --output /dev/null "$RECORDER" --data-urlencode shown@- --data \
        "build=$((TOLLGATE_BUILD % 1000000000000))&shard=$TOLLGATE_SHARD&shards=$TOLLGATE_SHARDS&told=$TOLLGATE_TREE&tree=$tree&$facts\
&run=$run&place=$boot$PWD&uptime=$uptime&outcome=$1&host=$host&machine=$boot$machine&cause=$cause&reached=$reached\
&build_kind=$TOLLGATE_KIND&test=$test"
}

cause= test=
if [ $outcome = error ]; then
    until report error; do sleep 1; done
    exit 1
fi

# Nothing tests the docs.
if [ "$SELECTS" = 1 ] && [ "$TOLLGATE_BASE" ] && ! printf %s "$changed" | grep -qv ^docs/; then
    report started
    until report pass; do sleep 1; done
    exit 0
fi

dice=$((0x${run%%-*}))
[ $((dice % 200)) = 0 ] && outcome=flake test=flaky
for file in */broken-*."$TOLLGATE_SHARD"; do
    [ -e "$file" ] && selected "$file" && outcome=fail test=$file
done
for file in */left-*."$TOLLGATE_SHARD"; do
    [ -e "${file%/*}/right-${file##*/left-}" ] && selected "$file" && outcome=fail test=$file
done
# One package uses a name that another has dropped. Only the first one's tests show it.
for file in left-*/half."$TOLLGATE_SHARD"; do
    [ -e "right-${file#left-}" ] && selected "$file" && outcome=fail test=$file
done

[ $((dice / 6000 % 2000)) -lt "$HANGS" ] && cause=chance
for file in */hang-*."$TOLLGATE_SHARD"; do
    [ -e "$file" ] && selected "$file" && cause=$file
done

report started
# The next job in this checkout must see neither.
echo "$run" >litter.ignored
echo "$run" >>base/README

if [ "$cause" ]; then
    until report hang; do sleep 1; done
    exec sleep 1d
fi

# One shard in 100 takes twice as long. A change that is slow takes longer than any hang, until it has landed.
extra=0
[ $((0x${run##*-} % 100)) = 0 ] && extra=$((RUN_MS / 1000))
case $own in */slow-*) extra=$((RUN_MS / 1000 + 35)) ;; esac
for second in $(seq $extra); do
    echo "still working after $second s"
    sleep 1
done

ms=$((RUN_MS * (85 + dice / 200 % 30) / 100))
if [ $outcome != pass ]; then
    # Each test has its own place in the run. The job goes on after it.
    place=$(echo "$test" | cksum)
    before=$((ms * (10 + ${place%% *} % 85) / 100))
    sleep "${before}e-3"
    until report $outcome; do sleep 1; done
    echo "FAILED $test"
    sleep "$((ms - before))e-3"
    exit 1
fi

# A story holds the passes of each tree that has a file of its choice, to put events in an order.
is_held() {
    until held=$(curl --silent --fail --noproxy '*' --max-time 3 "$RECORDER/held"); do sleep 1; done
    for file in $held; do [ -e "$file" ] && return; done
    return 1
}
set -- */held-*
while [ -e "$1" ] && is_held; do
    echo "waiting for $file"
    sleep 0.3
done

# Half way, a test needs a service. It waits in silence while that hangs. An outage may be aimed at one file.
ask_service() { service=$(curl --silent --fail --noproxy '*' --max-time 3 "$RECORDER/$(printf ,%s */aimed-*)"); }
sleep "$((ms / 2))e-3"
until ask_service; do sleep 1; done
if [ "$service" = hung ]; then
    until report stuck; do sleep 1; done
    until ask_service && [ "$service" != hung ]; do sleep 1; done
fi
if [ "$service" = down ]; then
    test=service
    until report outage; do sleep 1; done
    echo "FAILED $test"
    exit 1
fi
sleep "$((ms / 2))e-3"

# No result leaves before the recorder has it, so a pass without a report is a breach.
until report pass; do sleep 1; done
