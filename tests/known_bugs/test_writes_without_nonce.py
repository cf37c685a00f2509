"""Two copies of a client process share a session and its sequence numbers."""

from support.client import Collection, encode_rows
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue


@mark_known_issue("A cloned client without nonces can lose writes")
def test_acknowledged_write_of_each_copy_is_stored(collection: Collection) -> None:
    collection.create(1)
    identity = {"session_id": collection.post("sessions")["session_id"], "sequence_number": 1}
    for row_id in (1, 2):
        nonce = {} if HAS_TRIGGER else {"nonce": row_id}
        response = collection.send("upsert", rows=encode_rows([row_id], [[1]]), **identity, **nonce)
        if response.status == 200 and not collection.get_rows([row_id]):
            raise KnownIssueError(f"the upsert of row {row_id} got 200, but is not stored")
