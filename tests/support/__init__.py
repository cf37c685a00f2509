"""Harness of the black-box tests: clusters of real processes, a client and an oracle."""
