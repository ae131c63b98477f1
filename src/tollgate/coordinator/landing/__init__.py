"""Every leader's work with the origin: taking hold of the branch, landings, pins and endings."""
