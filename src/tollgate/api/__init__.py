"""The shapes of the HTTP API, and its client."""
