"""Request and response types. `FooBar` is sent as `POST /v1/foo-bar`, in JSON or MessagePack.

Adjacent releases interoperate because receivers ignore unknown fields, and every new field has a default.
"""
