"""A TCP proxy in front of each node's RPC port that can block any direction between two nodes.

Nodes listen on 127.0.0.1 and advertise PROXY_HOST, where the proxy listens on the same ports.
Blocked bytes are delivered when the partition ends, as TCP would retransmit them. Clients and
etcd stay reachable, so a partitioned node keeps its lease and still gets requests.
"""

import asyncio
import contextlib
import os
import socket
import struct
import threading
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path

from support.cluster import Cluster

PROXY_HOST = "127.0.0.2"
BUFFER_SIZE = 1 << 16
BLOCKED_POLL_INTERVAL_S = 0.01

# See sock_diag(7).
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1


def find_client_inode(source: tuple[str, int], target: tuple[str, int]) -> int | None:
    """Returns the inode of the socket that is connected from `source` to `target`, if any.

    Reading /proc/net/tcp instead would take time proportional to the machine's connections.
    """
    socket_id = struct.pack(
        "!HH16s16s4xq", source[1], target[1], *map(socket.inet_aton, (source[0], target[0])), -1
    )
    request = struct.pack("BB2xi", socket.AF_INET, socket.IPPROTO_TCP, -1) + socket_id
    header = struct.pack("IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        message_type, inode = struct.unpack_from("4xH78xI", netlink.recv(BUFFER_SIZE))
    return inode if message_type == SOCK_DIAG_BY_FAMILY else None


def list_descriptor_targets(pid: int) -> set[str]:
    targets = set()
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                targets.add(os.readlink(path))
    return targets


class PartitionProxy:
    """Serves `cluster`, whose nodes have `--advertised-host PROXY_HOST`, inside its context."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._blocked_links: set[tuple[str, str]] = set()
        self._blocked_target: str | None = None
        self._runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self._is_stopped = asyncio.Event()
        self._thread = threading.Thread(target=lambda: self._runner.run(self._is_stopped.wait()))
        self._servers = []
        self._extra_pids: dict[str, int] = {}

    def __enter__(self) -> "PartitionProxy":
        for index, node_id in enumerate(self._cluster.node_ids):
            port = self._cluster.port + 10 * index + 1
            handler = partial(self._forward_connection, node_id, port)
            self._servers.append(self._runner.run(asyncio.start_server(handler, PROXY_HOST, port)))
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._runner.get_loop().call_soon_threadsafe(self._is_stopped.set)
        self._thread.join()
        for server in self._servers:
            server.close()
        self._runner.close()

    @contextlib.contextmanager
    def block_links(self, links: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Blocks the bytes from the first to the second node ID of each link."""
        self._blocked_links = set(links)
        try:
            yield
        finally:
            self._blocked_links = set()

    @contextlib.contextmanager
    def block_calls_to(self, node_id: str) -> Iterator[None]:
        """Blocks the bytes to the RPC port of `node_id`. The connections that it opens work."""
        self._blocked_target = node_id
        try:
            yield
        finally:
            self._blocked_target = None

    @contextlib.contextmanager
    def add_process(self, name: str, pid: int, port: int) -> Iterator[None]:
        """Also serves a process outside of the cluster's table, which links refer to as `name`."""
        loop = self._runner.get_loop()
        start = asyncio.start_server(
            partial(self._forward_connection, name, port), PROXY_HOST, port
        )
        server = asyncio.run_coroutine_threadsafe(start, loop).result()
        self._extra_pids[name] = pid
        try:
            yield
        finally:
            del self._extra_pids[name]
            loop.call_soon_threadsafe(server.close)

    def _find_source_node(self, source: tuple[str, int], target_port: int) -> str | None:
        """Returns the node that owns the connection, or None if it has been closed."""
        inode = find_client_inode(source, (PROXY_HOST, target_port))
        pids = {node_id: self._cluster.get_pid(node_id) for node_id in self._cluster.node_ids}
        for name, pid in (pids | self._extra_pids).items():
            if f"socket:[{inode}]" in list_descriptor_targets(pid):
                return name
        return None

    async def _forward_connection(
        self, target: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            address = writer.get_extra_info("peername")
            if source := await asyncio.to_thread(self._find_source_node, address, port):
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(
                    self._copy_bytes((source, target), reader, target_writer, is_call=True),
                    self._copy_bytes((target, source), target_reader, writer, is_call=False),
                )

    async def _copy_bytes(
        self,
        link: tuple[str, str],
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        is_call: bool,
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(BUFFER_SIZE)
                while link in self._blocked_links or (is_call and link[1] == self._blocked_target):
                    await asyncio.sleep(BLOCKED_POLL_INTERVAL_S)
                if not data:
                    return
                writer.write(data)
                await writer.drain()
