"""Reads /metrics with the parser of the Prometheus client library."""

from dataclasses import dataclass

from prometheus_client import Metric
from prometheus_client.parser import text_string_to_metric_families

from support.client import Client


@dataclass(frozen=True)
class Metrics:
    families: list[Metric]

    def get_sum(self, name: str, **labels: str) -> float:
        """Returns the sum of the samples `name` that have `labels`, of which one must exist."""
        values = [
            sample.value
            for family in self.families
            for sample in family.samples
            if sample.name == name and labels.items() <= sample.labels.items()
        ]
        assert values, f"no sample {name} with labels {labels}"
        return sum(values)


def scrape_metrics(client: Client) -> Metrics:
    response = client.send("GET", "/metrics")
    assert response.status == 200, response.content
    assert response.headers.get_content_type() == "text/plain"
    return Metrics(list(text_string_to_metric_families(response.content.decode())))
