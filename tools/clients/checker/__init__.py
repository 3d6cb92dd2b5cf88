"""Judges a record against the promises. It knows nothing of Baton, or of the harness."""
