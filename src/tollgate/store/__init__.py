"""Durable state: one fenced store, over SQLite or over guarded etcd members."""
