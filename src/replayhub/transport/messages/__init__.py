"""Request and response types. `FooBar` is sent as `POST /v1/foo-bar`, in JSON or MessagePack.

Receivers ignore unknown fields. A new field of a documented request needs a default, for users' programs.
"""
