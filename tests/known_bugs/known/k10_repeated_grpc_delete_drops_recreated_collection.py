"""GRPC's DeleteCollection cannot be retried safely.

Trigger: a client sends DeleteCollection, with a session if the request has a field `session_id`.
Another client creates the collection again and writes to it. The first client repeats the same
request, as after a lost response.
Observed: the new collection and its acknowledged rows are dropped.
Expected: as over HTTP with `session_id`, the retry spares it. With --control, there is no retry.
"""

import contextlib
import importlib
import subprocess
import sys

import grpc
from google.protobuf.message_factory import GetMessageClass
from known_bug_support import Cluster, ViolationError, make_rows, run_script


def check(directory, options):
    command = [
        sys.executable,
        "-m",
        "grpc_tools.protoc",
        "-Iproto/sivf/v1",
        f"--python_out={directory}",
    ]
    subprocess.run([*command, "vector_search.proto"], check=True)
    sys.path.insert(0, str(directory))
    service = importlib.import_module("vector_search_pb2").DESCRIPTOR.services_by_name[
        "VectorSearch"
    ]
    cluster = Cluster(directory).start_all()
    channel = grpc.insecure_channel(
        "%s:%d" % cluster.addresses["n0"],  # noqa: UP031
        [("grpc.enable_http_proxy", 0)],
    )

    def call_method(name, **fields):
        method = service.methods_by_name[name]
        fields = {
            key: value for key, value in fields.items() if key in method.input_type.fields_by_name
        }
        request = GetMessageClass(method.input_type)(collection="items", **fields)
        response = channel.unary_unary(f"/{service.full_name}/{name}")(
            request.SerializeToString(), timeout=15
        )
        return GetMessageClass(method.output_type).FromString(response)

    cluster.call("n0", "PUT", "items", {"dimension": 2})
    session_id = call_method("CreateSession").session_id
    call_method("DeleteCollection", session_id=session_id)
    cluster.call("n1", "PUT", "items", {"dimension": 2})
    cluster.call("n1", "POST", "items/upsert", make_rows([1]))
    if not options.control:
        with contextlib.suppress(grpc.RpcError):
            call_method("DeleteCollection", session_id=session_id)
    status, _ = cluster.request("n1", "POST", "items/get", {"ids": [1]})
    if status != 200:
        raise ViolationError(f"a get of the recreated collection returns {status}")
    return "the recreated collection stays"


run_script(check)
