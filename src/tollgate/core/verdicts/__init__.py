"""What it takes to fail a change, and to tell its fault from main's, the test system's or a machine's."""
