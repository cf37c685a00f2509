"""The evidence by which `DEADLINE` separates the network's delay from a node's."""

import socket
from contextlib import ExitStack, closing

from grpc_recording_client import TaggedChannel
from record import Retransmission
from retransmission_monitor import RetransmissionTracker

from support.grpc_client import messages


def format_socket(fields: str) -> str:
    return f"ESTAB 0 80 192.0.2.1:7400 [::ffff:192.0.2.2]:5000 cubic rto:204 {fields} rcv_space:1\n"


def test_reports_only_waits_with_a_retransmission_or_beyond_a_delayed_acknowledgment():
    tracker = RetransmissionTracker(7400)
    samples = [
        (0.00, "bytes_acked:10 retrans:0/7", []),
        (1.00, "bytes_acked:10 retrans:0/7", []),
        # A delayed acknowledgment.
        (1.05, "bytes_acked:10 unacked:1 retrans:0/7", []),
        (1.10, "bytes_acked:10 unacked:1 retrans:0/7", []),
        # A retransmission that succeeds between two samples.
        (1.15, "bytes_acked:20 unacked:1 retrans:0/7", []),
        (1.30, "bytes_acked:20 unacked:1 retrans:0/7", []),
        (1.35, "bytes_retrans:90 bytes_acked:30 retrans:0/8", [(1.15, 1.30)]),
        # A timeout that earlier losses have increased.
        (2.00, "bytes_acked:30 unacked:1 retrans:0/8", []),
        (2.50, "bytes_acked:30 unacked:1 retrans:0/8", [(2.00, 2.50)]),
        (3.00, "bytes_acked:30 unacked:1 retrans:1/9", [(2.00, 3.00)]),
    ]
    for unix_time, fields, intervals in samples:
        expected = [Retransmission(5000, *interval) for interval in intervals]
        assert tracker.add_sample(format_socket(fields), unix_time) == expected


def test_each_grpc_channel_finds_the_port_of_its_own_connection():
    with socket.create_server(("127.0.0.1", 0)) as server, ExitStack() as stack:
        endpoint = f"http://127.0.0.1:{server.getsockname()[1]}"
        for _ in range(3):
            channel = stack.enter_context(closing(TaggedChannel(endpoint)))
            assert channel.find_client_port() is None
            stack.callback(channel.stub.Get.future(messages.GetRequest()).cancel)
            connection, (_, client_port) = server.accept()
            stack.enter_context(connection)
            assert channel.find_client_port() == client_port
