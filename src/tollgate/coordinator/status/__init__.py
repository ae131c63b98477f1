"""Describes the queue to users. Nothing here decides anything. Read in this order:

describe         puts changes, builds and classes into the API's words, as `sides` does tries
progress         says what a queued change waits for
forecast         says when its verdict is due
backlog          says whether the queue is growing, and when it should clear
delays           says where the waiting time has gone
"""
