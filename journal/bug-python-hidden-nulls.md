# `upsert` stored invented numbers for missing components

Found by an independent model-run test of the clients (`missing_vector_components_are_stored.py`).

## Symptom

A null in a categorical or dictionary column, or a masked value in a `deque`, was stored as some number. A masked record lost
its unmasked fields. Earlier tests saw the same for a null row in Polars 1.8, and widened `Float32` values in pandas 2.1;
those versions were not tested again.

## Cause

`np.asarray` fills such nulls, and only lists and tuples were searched for masks.

## Fix

A container that reports a null, while its array is all finite, is refused. Any sequence is searched for masked rows.

## Test

`test_arguments_without_a_position_or_a_value_are_refused` and `test_containers_are_paired_by_position` in
`tests/python_client/test_containers.py`.

## Cost

None.
