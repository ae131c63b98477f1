"""Workloads, the simulator and the load driver. The gate itself never imports this package."""
