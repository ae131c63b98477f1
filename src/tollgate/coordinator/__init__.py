"""Runs the core against the store, git and the workers, and serves the API.

Several coordinators share one store. One holds the lease and leads, for a *term* whose *epoch* is higher
than any before it. The others are standbys, which pass requests on to it. A leader stores each record
before it acts on it or answers, so the store has all that anyone was told.

This is how standby B takes over when leader A dies, perhaps in the middle of a push to main:

1. B is ready. `leadership.election` looks at the lease a few times a second. Meanwhile `storage.follower`
   applies A's records to a copy of the state, and B keeps its mirror of the repository fetched.
2. A stops renewing the lease (`leadership.lease`), so it runs out. A leader that is alive but can't do its
   work resigns instead (`leadership.stepping_down`).
3. B begins a term, by one conditional write (`FencedStore.campaign`, in `store.fenced`). Each of a leader's
   writes is conditional on its term, so from here on the store refuses A, even if A was only frozen.
4. B applies A's last records (`Follower.take`), and makes a `Leader` (`leadership.leader`) from that state.
   The executor adopts the builds that were running, so the workers carry on with them.
5. B makes sure that the store is no old backup. `landing.takeover` compares it with the gate's refs on the
   git host, which is called the *origin*: `restore.comparison` reads the facts, and `restore.standing`
   classifies them. After a failover the answer is `Current`. Any other leads to the rest of `restore`.
6. B moves the *fence*, a ref on the origin that each push to main must also move, atomically and from the
   value that the pusher last gave it. So from here on the origin refuses A too.
7. If the state has a landing under way, the old fence says whether A's push arrived. B records that it
   landed, or that it was lost and must be proposed again (`Takeover._settle_landing`).
8. B reads the *pins*, the refs that keep each queued commit on the origin. It queues any approval that A
   had pinned but not yet recorded (`Takeover._adopt`), reads main, and holds the branch.
9. Requests have waited in `service.guard`, and are now answered. `landing.lander` lands what has passed,
   and `merging.assembler` makes again the merges that only A's mirror had.

Between steps 3 and 6, a frozen A may wake and complete its push. That does no harm, since A stored the intent
first, and B finds the outcome in step 7. A can give no answer, since each waits for a write to the store
(`service.guard`), and the cells turn its epoch away once B has connected (`ServedGate.admit`). Two things are
not fenced, so B mends them: a late pin (`QueuePins.sweep`), and a late status on the forge (`forge.bridge`).

This is how a failed test reaches the author of its change. `core` tells the middle of the story.

1. A worker reports the shard's outcome, through its cell. `WorkerReconciler._pass_on`, in `pool`, gives it to
   `leadership.pool_reports`, which submits it to the core. The worker keeps it until it is stored.
2. Many builds later, the core writes `Rejected`, and `storage.engine` appends that to the store. The change
   has then ended, but it is in `State.unsaved`, and `Views.change` still shows it as queued.
3. `landing.outbox` sends its *ending* to the origin, in a push that moves the fence, and records
   `EndingsSaved`. So a restored backup can't undo what anyone has been told.
4. Clients and webhooks now see the failure. The forge's `Ticker.news` notices that the change has left the
   queue, and its `Reconciler` posts the comment and the status that `Report` asks for.
5. If the verdict is later confirmed or overturned, the outbox sends the ending again. `service.returns` has
   the author told, and queues the commit again if it may.

So a fact is *stored* once the store has it, and an ending or an order is *saved* once the origin has it too.
A *lease* is the leader's, in the store, or a worker's. In `git` it is a push's `--force-with-lease`, and has
nothing to do with time.

Each of the packages imports only those that come before it in this list:

    faults        keeps an unforeseen error from ending a term
    storage       stores the core's records, and loads the state
    merging       makes the trees that builds test
    restore       tells whether the store lacks records, and gets them back
    landing       takes hold of the branch, and pushes to it
    status        describes the queue to users
    history       answers questions about what has ended
    approvals     admits commits to the queue
    service       has all that a client or a forge can ask for
    signin        tells who a person is
    webhooks      tells other systems of endings and pauses
    leadership    elects a leader, and wires all of the above together for its term
    http          serves the API
    main          is the process
"""
