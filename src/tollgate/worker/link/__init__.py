"""A machine's one link to its cell.

    node, node ── Tether ─┐
    node, node ── Tether ─┴─ Switchboard ── Uplink ── cell

It carries only orders and reports. Each process fetches trees and sends logs over connections of its own.
"""
