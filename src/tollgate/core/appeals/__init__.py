"""A verdict may be wrong, so its tree is built again. One that keeps passing overturns the verdict."""
