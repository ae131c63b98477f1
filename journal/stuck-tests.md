# A test that has not ended is a sign of a hang
