"""What every process needs: logging, tasks, the network, tokens and private paths."""
