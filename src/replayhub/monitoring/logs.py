"""Logs as one JSON object a line, in ASCII, so that no user's text can forge a line or drive a terminal."""

import logging
import sys

from pythonjsonlogger.json import JsonFormatter


def configure_logging() -> None:
    handler = logging.StreamHandler()
    renamed_fields = {"levelname": "level", "name": "logger", "exc_info": "exception"}
    handler.setFormatter(
        JsonFormatter("%(levelname)s %(name)s %(message)s", rename_fields=renamed_fields, timestamp="time")
    )
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
    sys.excepthook = lambda *details: logging.critical("Unexpected error: %r", details[1], exc_info=details)
