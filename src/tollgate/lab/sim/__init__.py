"""The simulator: the production gate, policy and scheduler, among models of the store, git and the workers.

`world` joins them, and the `referee` checks every stored record. Nothing in a world happens by itself:
`replay` plays a workload on one, and the tests play stories and seeded storms of faults.
"""

from tollgate.lab.sim.jobs import Suite
from tollgate.lab.sim.replay import Delays, Simulation, sim_config

__all__ = ["Delays", "Simulation", "Suite", "sim_config"]
