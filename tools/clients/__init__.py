"""Runs stock Kafka clients against a real realm, and checks what they saw."""
