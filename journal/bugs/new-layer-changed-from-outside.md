# A shared checkout was trusted for ever

An independent, model-run tester deleted a test from an idle layer, as a cleaner of old files would, and the change that broke that test landed. The design had asked only whether a *job* could write to a layer. No release had this bug.

Each job's result now waits for a look at every inode of its layer. If any has a ctime after the layer's completion, the build is lost and the layer is written anew. The look comes after the job, since one before it would miss what happens during a 35-minute run, and would delay the start.

The same tester cut a layer's record short, after which every build on that machine was lost. A record now has a checksum, and one that does not fit counts as none.
