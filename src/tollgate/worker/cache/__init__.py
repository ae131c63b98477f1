"""The object cache that the workers of one machine share."""
