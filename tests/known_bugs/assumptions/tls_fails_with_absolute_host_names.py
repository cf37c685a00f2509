"""A secure cluster whose host names end with a dot (absolute DNS names) never becomes ready.

Trigger: `sivf credentials`, `--members`, `--etcd-endpoints` and `--advertised-host` get names such
as `h0.sivf.test.`.
Observed: every command accepts the names, and the certificate check at startup passes. sivf then
sends the dot in the TLS server name, which RFC 6066, section 3, forbids, so etcd (Go's crypto/tls)
ends each handshake. No node becomes ready, and no process exits.
Expected: the cluster becomes ready, or a command refuses the names.
With --control, the names have no final dot. Needs network and mount namespaces.
"""

import subprocess

from machine_cluster import (
    BINARY,
    CheckFailureError,
    enter_private_namespaces,
    replace_hosts_file,
    run_check,
    wait_until,
)

READY_TIMEOUT = 25


def check_absolute_names(cluster, is_control):
    hosts = [f"h{index}.sivf.test" + ("" if is_control else ".") for index in range(3)]
    replace_hosts_file(
        cluster,
        "".join(f"127.0.0.1 h{index}.sivf.test h{index}.sivf.test.\n" for index in range(3)),
    )
    keys = cluster.directory / "keys"
    result = subprocess.run(
        [BINARY, "credentials", "--output-dir", keys, *hosts], capture_output=True, text=True
    )
    if result.returncode != 0:
        assert not is_control, result.stderr
        return f"sivf credentials refuses the names: {result.stderr.strip()}"
    members = ",".join(
        f"etcd{index}={host}:{cluster.get_port(index, 2)}" for index, host in enumerate(hosts)
    )
    endpoints = ",".join(
        f"https://{host}:{cluster.get_port(index, 2)}" for index, host in enumerate(hosts)
    )
    for index, host in enumerate(hosts):
        directory = keys / "hosts" / host
        security = [
            "--credentials-dir",
            directory if directory.exists() else keys / "hosts" / host.rstrip("."),
        ]
        cluster.start_process(
            f"etcd{index}",
            [
                "etcd",
                "--name",
                f"etcd{index}",
                "--data-dir",
                cluster.directory / f"etcd{index}",
                "--members",
                members,
                *security,
            ],
        )
        cluster.start_process(
            f"n{index}",
            [
                "serve",
                "--node-id",
                f"n{index}",
                "--data-dir",
                cluster.directory / f"n{index}",
                "--threads",
                "2",
                "--http-address",
                f"127.0.0.1:{cluster.get_port(index)}",
                "--advertised-host",
                host,
                "--rpc-address",
                f"127.0.0.1:{cluster.get_port(index, 1)}",
                "--etcd-endpoints",
                endpoints,
                *security,
            ],
        )
    ready_command = [
        BINARY,
        "ready",
        "--ca-file",
        keys / "ca.pem",
        "--endpoint",
        ",".join(f"https://127.0.0.1:{cluster.get_port(index)}" for index in range(3)),
    ]

    def list_exited_names():
        return [name for name, process in cluster.processes.items() if process.poll() == 1]

    if not wait_until(
        lambda: (
            list_exited_names()
            or subprocess.run(ready_command, capture_output=True).returncode == 0
        ),
        READY_TIMEOUT,
        0.5,
    ):
        raise CheckFailureError(
            f"all six processes run, but the nodes are not ready after {READY_TIMEOUT} s; etcd0 "
            "rejected "
            f"{cluster.read_log('etcd0').count('tls: unexpected message')} handshakes with 'tls: "
            "unexpected message'"
        )
    if names := list_exited_names():
        assert not is_control, cluster.read_log(names[0])
        return f"{names[0]} refuses to start: {cluster.read_log(names[0]).splitlines()[-1]}"
    return f"the cluster of {hosts} is ready"


enter_private_namespaces()
run_check(check_absolute_names)
