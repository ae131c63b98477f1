"""Scouts look for breaks, a hunt finds each cause, and the chain leaves the culprits out."""
