"""After the upgrade from 0.1.0, a rollback of etcd reverts a node's drain state.

Release 0.1.0 drains n3. After the upgrade, etcd is copied, n3 is activated, and etcd is rolled back
to the copy under running nodes. With --control the drain follows the upgrade.
"""

from operations_cluster import *  # noqa: F403


def set_state(cluster, state):
    cluster.call_checked(0, "POST", "/v1/cluster/node_state", {"node_id": "n3", "state": state})


def get_state(cluster):
    return next(n["state"] for n in cluster.get_cluster(0)["nodes"] if n["node_id"] == "n3")


def restart_etcd(cluster, change_directory):
    for index in range(3):
        cluster.signal_process(f"etcd{index}", signal.SIGKILL)  # noqa: F405
    for index in range(3):
        cluster.stop_process(f"etcd{index}")
    time.sleep(0.5)  # noqa: F405
    for index in range(3):
        change_directory(cluster.get_path(f"etcd{index}"))
    for index in range(3):
        cluster.start_etcd(index)
    cluster.call_checked(0, "GET", "/v1/collections")
    for index in range(4):
        cluster.wait_until_ready(index)


def copy_directory(path):
    subprocess.run(["cp", "-a", "--sparse=always", path, path + ".copy"], check=True)  # noqa: F405


def restore_directory(path):
    shutil.rmtree(path)  # noqa: F405
    os.rename(path + ".copy", path)  # noqa: F405


def run(cluster):
    cluster.start_machines(range(4), RELEASED_BINARY)  # noqa: F405
    create_collection(cluster, "c", 100)  # noqa: F405
    if not IS_CONTROL:  # noqa: F405
        set_state(cluster, "draining")
    for index in range(4):
        upgrade_machine(cluster, index)  # noqa: F405
    set_state(cluster, "draining")
    restart_etcd(cluster, copy_directory)
    set_state(cluster, "active")
    time.sleep(2)  # noqa: F405
    restart_etcd(cluster, restore_directory)
    time.sleep(5)  # noqa: F405
    state = get_state(cluster)
    return state == "active", f"n3 is {state} after the rollback, expected active"


run_scenario(run)  # noqa: F405
