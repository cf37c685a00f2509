"""Bulk import of .npy, Parquet and HDF5 files. Requires the package's extra `import`."""

from sivf.importer.dataset import Dataset, open_dataset
from sivf.importer.job import ImportOptions, Progress, import_dataset

__all__ = ["Dataset", "ImportOptions", "Progress", "import_dataset", "open_dataset"]
