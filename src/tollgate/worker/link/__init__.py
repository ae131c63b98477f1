"""A machine's one link to its cell.

    node, node ── MachineLink ─┐
    node, node ── MachineLink ─┴─ Switchboard ── Uplink ── cell

Read the modules from left to right. Each process of nodes has a `machine_link`, which talks to the
`switchboard` over a `channel`. The link carries only commands and reports. Each process fetches trees and
sends logs over connections of its own.
"""
