"""Two copies of a client process share a session, and send the same request."""

from support.client import Collection, encode_rows
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue


@mark_known_issue("A cloned client without nonces can lose a repeated write")
def test_acknowledged_write_of_each_copy_is_stored(collection: Collection) -> None:
    collection.create(1)
    request = {"rows": encode_rows([1], [[1]]), **collection.create_write_identity()}
    for copy_number in (1, 2):
        nonce = {} if HAS_TRIGGER else {"nonce": copy_number}
        response = collection.send("upsert", **request, **nonce)
        if response.status == 200 and not collection.get_rows([1]):
            raise KnownIssueError(f"the upsert of copy {copy_number} got 200, but is not stored")
        collection.delete([1])
