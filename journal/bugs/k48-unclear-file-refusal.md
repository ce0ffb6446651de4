# K48: `publish` refused other file types unclearly

- **Found by** a model that reviewed the documents and the source at 91a5c58.
- **Symptom:** An npy, HDF5 or Parquet file gave "header too large".
- **Cause:** Every file but a ZIP archive went to the safetensors parser.
- **Fix:** A file with neither signature is refused with the remedy. The refusal of an object array names its member.
- **Test:** `tests/segment/test_files.py::test_refusal_of_another_file_type_names_the_remedy`.
- **Cost:** None.
