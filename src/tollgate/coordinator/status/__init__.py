"""Describes the queue, its changes and their expected times to users."""
