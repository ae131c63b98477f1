"""Acts on beliefs: chooses the builds, the cancellations and the verdicts to propose."""
