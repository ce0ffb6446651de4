"""Plans a node's transfers of stored files as ranges. It performs no I/O and reads no clock."""
