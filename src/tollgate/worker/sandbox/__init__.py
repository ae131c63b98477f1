"""Plans what a job may see and write. The plan is carried out by `worker/reaper/`, in the job's namespaces.

Start with `sandbox`, which puts the plan together from the others:

- `isolation` has the operator's settings, and says whether this machine can seal a job.
- `mounts` turns rules about paths into the steps that make the job's view of the file system.
- `mount_table` finds the other paths of a file that is to be hidden.
- `own_folders` gives the job its home and root, and `programs` protects the code that runs outside it.
- `engines` fails a job that calls a hidden container engine, and `working_copies` keeps it from testing
  another clone.
- `late_sockets` passes on the sockets that appear while the job runs.
- `confined` takes yet more away from a try.
"""
