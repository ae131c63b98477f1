"""What every layer shares: errors, the configuration and common wording."""
