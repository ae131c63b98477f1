"""The leader's copy of the origin: fetching, inspecting and maintaining it."""
