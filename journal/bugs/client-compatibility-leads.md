# Two compatibility leads that are no bugs

- **Found by** a model that read the code.
- **`//` keys:** the decoder of 0.1.0 refuses a checkpoint that has one with `InvalidCheckpointError`, and that of `91a5c58`
  accepts it. Only an upgraded site writes such keys, and 0.1.0 refuses that site's database anyway.
- **`Segment.arrays`** cannot be assigned. Neither released manual assigns it or says that a program may, and both call the
  arrays read-only.
