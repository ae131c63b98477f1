"""A black-box check of a running gate. It uses HTTP, git and the standard library, and none of Tollgate."""
