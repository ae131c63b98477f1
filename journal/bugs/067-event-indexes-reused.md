# A restore gave old indexes to new events

**Found by** an independent, model-run tester of the clients.

**How it showed.** A reader at index 82 saw neither the restore nor the next two landings.

**Cause.** Ids of changes and builds were skipped at a restore, and indexes were not.

**Fix.** The store's log stays without gaps. From the first record after the backup, an offset is added to what clients and the origin see (`State.event_index`). The
audit accepts a gap only where a `restored` event names it.

**Test.** `test_no_index_ever_names_two_events`.

**Cost.** After a restore, `store status` and a backup's summary count records, which are no longer the events' indexes.
