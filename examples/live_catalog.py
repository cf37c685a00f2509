"""The second half of visual_search.py: changes its catalog while searches go through an alias.

The prices, listings and sellers are derived from the IDs.
"""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

import sivf
from sivf.exporter import export_collection
from sivf.importer import ImportOptions, import_dataset, open_dataset
from sivf.types import AttributeType

ADDED_SCHEMA: dict[str, AttributeType] = {
    "price": "float",
    "listing": "integer",
    "seller": "keyword",
}
IMAGES_PER_LISTING = 4
SELLER_COUNT = 10
# The new model is the projection of the old one on this many principal axes.
NEW_DIMENSION = 128


def print_listings(title: str, products: sivf.Collection, query: NDArray[np.float32]) -> str:
    """Prints the best image of each of the nearest listings, and returns the first seller."""
    result = products.search(query, k=5, group_by="listing", include_attributes=True)
    print(f"{title} ({products.count()} images)")
    for row_id, attributes in zip(result.ids, result.attributes, strict=True):
        print(f"  image {row_id}: {attributes}")
    return str(result.attributes[0]["seller"])


def add_offers(products: sivf.Collection, image_count: int) -> None:
    products.update_settings(attributes=ADDED_SCHEMA)
    listings = [row_id // IMAGES_PER_LISTING for row_id in range(image_count)]
    products.update(
        range(image_count),
        [
            {"price": 20 + listing % 80, "listing": listing, "seller": f"s{listing % SELLER_COUNT}"}
            for listing in listings
        ],
    )


def switch_model(
    client: sivf.Client, alias: str, new_name: str, directory: Path
) -> NDArray[np.float32]:
    """Returns the matrix that maps an embedding of the old model to one of the new."""
    old = client.get_collection(client.get_alias(alias))
    new = client.create_collection(
        new_name, NEW_DIMENSION, metric="cosine", attributes=old.describe()["attributes"]
    )
    # From here on the application writes to both collections, by their own names. Had it started
    # gradually, it would now delete all rows of the new one. The import undoes no later write.
    job_id = new.open_import()
    export_path = directory / "export.parquet"
    export_path.unlink(missing_ok=True)
    export_collection(old, export_path)
    for collection in (old, new):
        collection.update_by_filter({"field": "category", "eq": "sandal"}, {"price": 9.99})

    table = pq.read_table(export_path)
    vectors = np.stack(list(table["vector"].to_numpy()))
    projection = np.linalg.eigh(vectors.T @ vectors)[1][:, -NEW_DIMENSION:].astype(np.float32)
    paths = directory / "new_model.npy", directory / "new_model.parquet"
    np.save(paths[0], vectors @ projection)
    columns = {name: table[name] for name in table.column_names if name != "vector"}
    pq.write_table(pa.table(columns), paths[1])
    import_dataset(client, new_name, open_dataset(*paths), ImportOptions(job_id=job_id))
    client.set_alias(alias, new_name)
    return projection


def change_catalog(
    client: sivf.Client, name: str, image_count: int, query: NDArray[np.float32], directory: Path
) -> None:
    """Leaves the alias NAME-live, which names the new model's collection NAME-v2."""
    alias, new_name = f"{name}-live", f"{name}-v2"
    client.set_alias(alias, name)
    products = client.get_collection(alias)
    add_offers(products, image_count)
    seller = print_listings("One hit per listing", products, query)

    products.update_by_filter({"field": "seller", "eq": seller}, {"price": 5})
    print_listings(f"Seller {seller} has changed its prices", products, query)
    products.delete_by_filter({"field": "seller", "eq": seller})
    print_listings(f"Seller {seller} is taken down", products, query)

    projection = switch_model(client, alias, new_name, directory)
    print_listings("The alias names the new model", products, query @ projection)
