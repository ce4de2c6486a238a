"""A client with nothing but the .proto, which checks what the .proto says.

Generate the stubs, and put their folder on PYTHONPATH:

    python -m grpc_tools.protoc -Iproto --python_out=OUT --grpc_python_out=OUT proto/edgeward/v1/*.proto
"""

import os
import time

import grpc
from edgeward.v1 import cluster_pb2, cluster_pb2_grpc
from edgeward.v1 import edgeward_pb2 as pb
from edgeward.v1 import edgeward_pb2_grpc as stubs
from grpc_health.v1 import health_pb2, health_pb2_grpc
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

with open(os.environ["EDGEWARD_CA"], "rb") as ca:
    credentials = grpc.composite_channel_credentials(
        grpc.ssl_channel_credentials(ca.read()),
        grpc.access_token_call_credentials(os.environ["EDGEWARD_TOKEN"]),
    )
address = os.environ["EDGEWARD_ADDRESS"].split(",")[0]
channel = grpc.secure_channel(address, credentials, [("grpc.enable_http_proxy", 0)])
data, cluster = stubs.DataStub(channel), cluster_pb2_grpc.ClusterStub(channel)
ADA = {"keyspace": "local", "partition": b"ada"}
PATIENCE = 60


def details(error):
    return pb.Error.FromString(dict(error.trailing_metadata())["edgeward-error-bin"])


def call(method, request):
    """Tries again for as long as the error says that this is safe, and may help."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            return method(request, timeout=PATIENCE)
        except grpc.RpcError as error:
            if details(error).fate != pb.FATE_RETRY or time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def failure(method, request):
    """The status code and the structured error of a call that must fail."""
    try:
        call(method, request)
    except grpc.RpcError as error:
        return error.code(), details(error)
    raise AssertionError(f"{request} did not fail")


# The cluster describes itself.
health = health_pb2_grpc.HealthStub(channel).Check(health_pb2.HealthCheckRequest())
assert health.status == health.SERVING
assert "edgeward.v1.Data" in ProtoReflectionDescriptorDatabase(channel).get_services()
sites = [site for zone in cluster.GetTopology(cluster_pb2.GetTopologyRequest()).zones for site in zone.sites]

# Partitions are made where they are asked for.
creation = pb.CreatePartitionsRequest(keyspace="local", partitions=[b"ada", b""], site=sites[1].name)
made, nameless = call(data.CreatePartitions, creation).creations
while made.error.fate == pb.FATE_RETRY:
    made, nameless = call(data.CreatePartitions, creation).creations
assert made.leader == sites[1].nodes[0].id and not made.HasField("error"), made
assert nameless.error.reason == pb.REASON_BAD_NAME

watch = data.Watch(pb.WatchRequest(**ADA))
start = next(watch).through
call(data.Put, pb.PutRequest(**ADA, key=b"gold", value=b"100"))

# A write that is sent twice, with a move in between, applies once.
buy = pb.TransactRequest(
    **ADA,
    request_id=f"{int(time.time() * 1000)}-buy-lantern".encode(),
    conditions=[pb.Condition(key=b"gold", compare=pb.COMPARE_GREATER_OR_EQUAL, integer=30)],
    actions=[
        pb.Action(add=pb.Action.Add(key=b"gold", delta=-30)),
        pb.Action(put=pb.Action.Put(key=b"lantern", value=b"lit")),
    ],
)
first = call(data.Transact, buy)
assert call(data.Move, pb.MoveRequest(**ADA, site=sites[-1].name)).site == sites[-1].name
again = call(data.Transact, buy)
assert (again.version, again.results[0].sum) == (first.version, 70)
outcome = call(data.Outcome, pb.OutcomeRequest(**ADA, request_id=buy.request_id))
assert outcome.written.version == first.version

code, error = failure(data.Delete, pb.DeleteRequest(**ADA, request_id=buy.request_id, key=b"gold"))
assert code == grpc.StatusCode.ALREADY_EXISTS
assert (error.reason, error.fate) == (pb.REASON_REQUEST_ID_REUSED, pb.FATE_REFUSED)
code, error = failure(data.Get, pb.GetRequest(keyspace="nowhere", partition=b"ada", key=b"gold"))
assert (code, error.reason) == (grpc.StatusCode.NOT_FOUND, pb.REASON_NO_SUCH_KEYSPACE)

# The batched stream answers each tag once, and ends when the client has nothing more to say.
get = pb.GetRequest(**ADA, key=b"gold")
calls = [pb.Call(tag=tag, timeout_ms=PATIENCE * 1000, get=get) for tag in range(100)]
batches = list(data.Stream(iter([pb.CallBatch(calls=calls, ping=True)])))
replies = sorted((reply.tag, reply.get.item.value) for batch in batches for reply in batch.replies)
assert replies == [(tag, b"70") for tag in range(100)]
assert any(batch.pong for batch in batches)

# The watch has followed the move, and shows the transaction whole.
call(data.DeletePartition, pb.DeletePartitionRequest(**ADA))
changes = []
while len(changes) < 3:
    changes += next(watch).changes
watch.cancel()
assert [(change.version - start, len(change.edits)) for change in changes] == [(1, 1), (2, 2), (3, 1)]
assert changes[2].edits[0].kind == pb.Edit.KIND_PARTITION_DELETED
assert not call(data.Scan, pb.ScanRequest(**ADA)).items
