"""Moves rows between Weft and Arrow or pandas, in columns."""

from weft._client import Client, connect
from weft._errors import Error, GatewayLost, OutcomeUnknown
from weft._unload import Batches

__all__ = ["Batches", "Client", "Error", "GatewayLost", "OutcomeUnknown", "connect"]
