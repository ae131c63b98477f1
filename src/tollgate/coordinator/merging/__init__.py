"""Turns the candidates that the core asks for into merge commits and packs."""
