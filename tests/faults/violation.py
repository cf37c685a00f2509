"""The promises that a record is checked against."""

from dataclasses import dataclass
from enum import Enum

from record import Call


class Promise(Enum):
    DURABILITY = "Every node returns an acknowledged write, and no replay undoes a later one"
    DELETION = "A deleted row never reappears"
    ATOMICITY = "A write or import is visible whole or not at all"
    REJECTION = "A write answered 4xx and a failed import are never applied"
    SNAPSHOT = "A read sees one snapshot, which holds every write acknowledged before it"
    DETERMINISM = "Complete results of one snapshot are equal on all nodes and routings"
    VALUES = "Vectors keep their bits, and distances are computed in float64"
    ORDER = "Hits are ordered by (distance, ID), rows by request, and each appears once"
    COMPLETENESS = "A result that is not marked partial lacks no row"
    PARTIAL_RESULTS = "A partial result was requested and names its missing segments"
    ROUTING = "Routing is shared only if all fingerprints match"
    ROW_COUNT = "row_count is exact"
    BACKUP = "A restored backup holds exactly the rows and attributes of its snapshot"
    STATUS = "A valid request succeeds or gets a retryable error, never 404"
    DEADLINE = "A running node answers or refuses a search by its deadline"
    PROGRESS = "The cluster serves while a majority runs, and recovers from any fault"


@dataclass
class Violation:
    promise: Promise
    message: str
    call: Call | None = None

    def __str__(self) -> str:
        text = f"{self.promise.name}: {self.message}"
        if call := self.call:
            text += (
                f" [{call.operation} on node {call.node_index}, {call.start:.3f}-{call.end:.3f}]"
            )
        return text
