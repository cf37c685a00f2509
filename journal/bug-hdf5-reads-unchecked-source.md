# HDF5 read another file than the importer had checked

**Symptom.** Under `HDF5_VDS_PREFIX`, the unwritten rows of a virtual dataset's source were imported as zeros.

**Cause.** The importer imitated HDF5's search for source files, and HDF5 does not report which file it reads. This was the fourth bug of virtual datasets.

**Fix.** Virtual datasets are refused, and so is external storage, which has the same search under `HDF5_EXTFILE_PREFIX`. That deleted the check of sources and the
splitting of reads. An external link stays, since HDF5 names the file that it has opened; each read verifies that it is the checked one.

A dataset whose compression filter is not installed, such as Zstandard, was called corrupt. The message now names the filter and the plugin.

**Cost.** Users import the source files of a virtual dataset instead.

**Tests.** `tests/python_client/test_hdf5_layouts.py`.
