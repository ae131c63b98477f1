"""The git objects that the workers of one machine share, so that each crosses the network once.

Start with `cache`, which decides what to fetch. `repository` lets several processes fill one repository and
borrow from it, and `folder` keeps its pack files.
"""
