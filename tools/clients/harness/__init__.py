"""Starts a realm and the drivers, and puts them through steps. It judges nothing."""
