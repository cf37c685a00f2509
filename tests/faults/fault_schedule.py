"""Injects faults into a cluster under load, as a seed determines."""

import contextlib
import itertools
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path

from loaded_cluster import LoadedCluster
from partition_proxy import PartitionProxy

from support.second_process import SecondProcess, start_second_process
from support.waiting import wait_until

ETCD_MEMBERS = ("etcd0", "etcd1", "etcd2")
# The shortest ends before an election. The longest outlasts a client's timeout and a node's lease.
FAULT_DURATIONS_S = (0.2, 1.0, 2.5, 4.5)
ROLLBACK_AGE_S = 1.5
# A node must notice a missing file "within seconds".
MISSING_FILE_DETECTION_S = 6.0
# Long enough for an election, and for the expiry of a lease.
SPLIT_DURATION_S = 3.5
SECOND_PROCESS = "second"
# etcd preallocates its files, and only their beginning holds data.
CORRUPTED_PREFIX_SIZE = 1 << 20

# Faults during which the cluster may refuse requests.
STOPS_READS = {"kill all", "kill nodes", "pause two_replicas", "pause non_replicas"}
STOPS_READS |= {"replace follower", "wipe_catalog all"}
STOPS_WRITES = STOPS_READS - {"pause non_replicas"}


def flip_byte(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


class FaultSchedule:
    """A fault's kind is "ACTION TARGET", which selects `_ACTION` and a case of `_select_names`.

    In "A + B", B begins and ends while A lasts. `check_fault` receives the names of a fault's
    processes, and the fault lasts until it returns.
    """

    def __init__(
        self,
        loaded: LoadedCluster,
        seed: int,
        proxy: PartitionProxy | None = None,
        check_fault: Callable[[set[str]], None] = lambda _: None,
    ):
        self._loaded = loaded
        self._cluster = loaded.cluster
        self._proxy = proxy
        self._check_fault = check_fault
        self._random = random.Random(seed)
        self._restart_pool = ThreadPoolExecutor(max_workers=1)
        self._restarts: list[Future] = []

    def run_faults(self, kinds: Sequence[str], round_count: int) -> None:
        """Injects each kind once per round, in the first round for the longest duration."""
        for round_index in range(round_count):
            durations_s = FAULT_DURATIONS_S if round_index > 0 else FAULT_DURATIONS_S[-1:]
            for kind in self._random.sample(kinds, len(kinds)):
                self.run_fault(kind, self._random.choice(durations_s))

    def run_fault(self, kind: str, duration_s: float) -> None:
        parts = [part.split() for part in kind.split(" + ")]
        faults = [(action, self._select_names(target)) for action, target in parts]
        print(f"{time.monotonic():.3f} {kind} for {duration_s} s: {faults}")
        allows_reads = len(faults) == 1 and kind not in STOPS_READS
        allows_writes = len(faults) == 1 and kind not in STOPS_WRITES
        with (
            self._loaded.record_fault(kind, allows_reads, allows_writes),
            contextlib.ExitStack() as stack,
        ):
            for action, names in faults:
                if len(faults) > 1:
                    stack.callback(time.sleep, duration_s / 2)
                stack.enter_context(getattr(self, f"_{action}")(*names))
                time.sleep(duration_s / len(faults))
            if duration_s > min(FAULT_DURATIONS_S):
                if allows_reads:
                    self._loaded.wait_for_status("search")
                if allows_writes:
                    self._loaded.wait_for_status("write")
            self._check_fault({name for _, names in faults for name in names})
        while self._restarts:
            self._restarts.pop().result()
        self._loaded.wait_for_recovery()

    def _select_names(self, target: str) -> list[str]:
        if target in self._cluster.node_ids:
            return [target]
        if target == "controller":
            return [self._loaded.get_controller_id()]
        node_ids = self._cluster.node_ids
        replica_ids = self._loaded.get_description()["log_node_ids"]
        non_replica_ids = [node_id for node_id in node_ids if node_id not in replica_ids]
        return {
            "node": [self._random.choice(node_ids)],
            "nodes": node_ids,
            "leader": replica_ids[:1],
            "follower": replica_ids[1:2],
            "last_follower": replica_ids[2:],
            "leader_and_non_replica": [replica_ids[0], *non_replica_ids[:1]],
            "two_replicas": replica_ids[:2],
            "non_replicas": non_replica_ids,
            "other_replicas": replica_ids[1:],
            "etcd_member": [self._random.choice(ETCD_MEMBERS)],
            "etcd": list(ETCD_MEMBERS),
            "all": [*node_ids, *ETCD_MEMBERS],
        }[target]

    def _pause(self, *names: str) -> AbstractContextManager:
        return self._cluster.keep_paused(*names)

    @contextlib.contextmanager
    def _kill(self, *names: str, up_arguments: Sequence[str] = ()) -> Iterator[None]:
        self._cluster.kill(*names)
        yield
        # `sivf up` waits for readiness, which may require the end of an enclosing fault.
        self._restarts.append(self._restart_pool.submit(self._cluster.start, *up_arguments))

    @contextlib.contextmanager
    def _wipe(self, name: str) -> Iterator[None]:
        with self._kill(name):
            self._cluster.wipe(name)
            yield

    @contextlib.contextmanager
    def _roll_back(self, name: str) -> Iterator[None]:
        directory = self._cluster.get_data_directory(name)
        old_directory = directory.with_suffix(".old")
        with self._cluster.keep_paused(name):
            shutil.copytree(directory, old_directory)
        time.sleep(ROLLBACK_AGE_S)
        with self._wipe(name):
            old_directory.rename(directory)
            yield

    @contextlib.contextmanager
    def _corrupt(self, name: str) -> Iterator[None]:
        """Flips one byte of every file."""
        generator = random.Random(self._random.random())
        with self._kill(name):
            for path in sorted(self._cluster.get_data_directory(name).rglob("*")):
                if path.is_file():
                    with path.open("rb") as file:
                        size = len(file.read(CORRUPTED_PREFIX_SIZE).rstrip(b"\0"))
                    if size > 0:
                        flip_byte(path, generator.randrange(size))
            yield

    @contextlib.contextmanager
    def _remove_files(self, name: str) -> Iterator[None]:
        """Empties the directory of a running node. The fault lasts until the node is ready."""
        with self._cluster.keep_paused(name):
            for path in self._cluster.get_data_directory(name).iterdir():
                if path.is_dir():
                    shutil.rmtree(path)
                else:
                    path.unlink()
        yield
        time.sleep(MISSING_FILE_DETECTION_S)
        wait_until(self._cluster.get_client(name).is_ready, f"{name} is ready")

    @contextlib.contextmanager
    def _wipe_catalog(self, *names: str) -> Iterator[None]:
        """Kills `names`, which include all etcd members, and wipes those members."""
        with self._kill(*names, up_arguments=["--accept-etcd-data-loss"]):
            for name in ETCD_MEMBERS:
                self._cluster.wipe(name)
            yield

    @contextlib.contextmanager
    def _start_second_process(self, name: str) -> Iterator[SecondProcess]:
        directory = self._cluster.directory / SECOND_PROCESS
        with (
            start_second_process(self._cluster.read_command(name), directory) as second,
            self._proxy.add_process(SECOND_PROCESS, second.process.pid, second.rpc_port),
        ):
            yield second
        shutil.rmtree(directory, ignore_errors=True)

    @contextlib.contextmanager
    def _duplicate(self, name: str) -> Iterator[None]:
        with self._start_second_process(name) as second:
            yield
            is_first_ready = self._cluster.get_client(name).is_ready()
            assert not (is_first_ready and second.client.is_ready()), f"{name} is ready twice"

    @contextlib.contextmanager
    def _replace(self, name: str) -> Iterator[None]:
        """Replaces a paused follower, and then lets each of its processes try to form a quorum.

        The leader and the replacement are cut off from the other nodes. They run only while etcd is
        paused, which stands for a partition from it.
        """
        leader_id = self._select_names("leader")[0]
        other_ids = [node_id for node_id in self._cluster.node_ids if node_id != leader_id]
        links = list(itertools.product([leader_id, SECOND_PROCESS], other_ids))
        self._cluster.expect_exit(name)
        self._cluster.pause(name)
        with self._start_second_process(name) as second:
            wait_until(second.client.is_ready, f"the replacement of {name} is ready")
            with self._proxy.block_links(links + [link[::-1] for link in links]):
                with self._cluster.keep_paused(leader_id):
                    second.process.send_signal(signal.SIGSTOP)
                    self._cluster.resume(name)
                    time.sleep(SPLIT_DURATION_S)
                    self._cluster.pause(*ETCD_MEMBERS)
                    second.process.send_signal(signal.SIGCONT)
                yield
                self._cluster.resume(*ETCD_MEMBERS)
        # The node returns to its former address and directory.
        self._cluster.kill(name)
        self._restarts.append(self._restart_pool.submit(self._cluster.start))

    def _list_outgoing_links(self, name: str) -> list[tuple[str, str]]:
        return [(name, other) for other in self._cluster.node_ids if other != name]

    def _drop_outgoing(self, name: str) -> AbstractContextManager:
        return self._proxy.block_links(self._list_outgoing_links(name))

    def _drop_incoming(self, name: str) -> AbstractContextManager:
        return self._proxy.block_links(link[::-1] for link in self._list_outgoing_links(name))

    def _isolate(self, name: str) -> AbstractContextManager:
        links = self._list_outgoing_links(name)
        return self._proxy.block_links(links + [link[::-1] for link in links])

    def _separate(self, *names: str) -> AbstractContextManager:
        """Cuts only the links between `names`, which still reach all other nodes."""
        return self._proxy.block_links(itertools.permutations(names, 2))
