# Side builds: tries, and jobs that do not vote

## The problem

A team on the gate's workers needed a second CI to test a change before its review. A job that only advises had no place at all. Both want a build that reports a result, uses only spare workers, and can decide nothing.

## Where such a build is kept

| Option | What keeps it from deciding | Chosen |
| --- | --- | --- |
| A probe, as in the search for a partner, with a new purpose | Every reader of the state's builds must leave it out. They learn flakes, limits for hangs, machines' health, attempts per tree and outages from those. A probe also needs a change, and a try has none. | No |
| A table of its own, `State.sides`, with records of its own | The rules and the policies read builds and candidates, and it is neither. | Yes |

A test fails the first change's own tree twenty times as a try, and compares the whole state before and after. Only the record's index, the next build's id and the table differ.
