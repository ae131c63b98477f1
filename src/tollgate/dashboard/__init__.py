"""The dashboard: static pages that poll the API."""
