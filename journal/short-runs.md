# Short runs of the failed test prove a verdict
