"""Policies choose what to build, and propose landings and verdicts. The core's rules check each."""
