"""Days of traffic: their format, their generators, their truth and the ideal gate's waits."""
