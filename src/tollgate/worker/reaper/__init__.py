"""The program that starts each job, and sees to it that no process of the job outlives its worker.

It runs apart from the worker, from an archive of this folder that `shell/process.py` makes. So these modules
import only each other and the standard library. Read them in this order:

- `reaper` is the program, and `host_lock` has it wait for the job's turn on the host.
- `namespaces` enters the job's sandbox, where `mounter` makes the mounts that the worker has planned.
- `network` connects a sealed job's network, which `interfaces` makes like the machine's, and which it reaches
  through `inside`. `relay` takes the calls to the machine's `services`, and `outbound` those to the outside.
  `streams` and `datagrams` carry them, on one `loop`. `packets` and `netlink` know the kernel's formats.
- `silent_mounts` knows which of the machine's mounts must not be looked at.
- `open_watch` notices if the job reads the base that the worker has made for it.
- `signal_watch` notices if something outside the job tells it to end. Without the rights for that, `sentinel`
  notices part of it.
"""
