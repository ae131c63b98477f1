"""Several gates behind one coordinator's address, each in a process of its own.

`main` starts two things: the `keeper`, which keeps a process running for each gate, and the `front`, which
takes each request to the right one.
"""
