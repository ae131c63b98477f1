"""What the gate writes to the origin: main, the fence, pins and endings."""
