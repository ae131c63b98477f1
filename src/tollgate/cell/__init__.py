"""A cell stands between the leader and a few hundred workers. It holds nothing that can't be rebuilt."""
