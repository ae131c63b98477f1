# Classes

The queue is first come, first served. On the lab's `swarm` day, agents offer 3,300 changes an hour to a pool that clears about 1,000, and people's median wait passes two hours before the day is over.

Each class now has a cap on its queued changes. The [manual](../docs/classes.md) says how it behaves.
