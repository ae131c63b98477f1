"""Takes an approval, a retry or a revert from its request to its acknowledgement."""
