# The last minutes of ordinary and hard days
