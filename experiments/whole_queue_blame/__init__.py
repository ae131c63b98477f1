"""The default policy: learn who will fail before building on them. Start with `policy.py`."""
