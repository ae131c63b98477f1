"""Tollgate: a merge gate whose main only ever holds trees that were tested."""
