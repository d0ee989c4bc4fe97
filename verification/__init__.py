"""Verification and validation of the pedestrian model against standards and experiments."""
