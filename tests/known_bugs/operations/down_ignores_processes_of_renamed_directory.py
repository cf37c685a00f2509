"""`sivf down` succeeds and stops nothing after the cluster's directory was renamed while it ran.

With --control the directory keeps its name.
"""

from operations_cluster import *  # noqa: F403


def is_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rpartition(")")[2].split()[0] not in "ZX"
    except OSError:
        return False


def run(cluster):
    directory = cluster.get_path("before")
    subprocess.run(  # noqa: F405
        [
            BINARY,  # noqa: F405
            "up",
            "--data-dir",
            directory,
            "--port",
            str(FIRST_PORT),  # noqa: F405
            "--threads-per-node",
            "1",
        ],
        check=True,
        stdout=subprocess.DEVNULL,  # noqa: F405
    )
    with open(directory + "/cluster.json") as file:
        table = json.load(file)  # noqa: F405
    pids = [process["pid"] for process in table["nodes"] + table["etcd"]]
    try:
        create_collection(cluster, "c", 10)  # noqa: F405
        if not IS_CONTROL:  # noqa: F405
            os.rename(directory, directory := cluster.get_path("after"))  # noqa: F405
        time.sleep(4)  # noqa: F405
        status = subprocess.run([BINARY, "down", "--data-dir", directory]).returncode  # noqa: F405
        running_count = sum(map(is_running, pids))
        return (
            status != 0 or running_count == 0,
            f"`sivf down` exited with {status}, and {running_count} of 6 processes run",
        )
    finally:
        for pid in filter(is_running, pids):
            os.kill(pid, signal.SIGKILL)  # noqa: F405


run_scenario(run)  # noqa: F405
