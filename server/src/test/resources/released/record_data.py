"""Writes the archive for ReleasedDataTest. Usage: record_data.py LAUNCHER_OF_THE_RELEASE ARCHIVE_NAME [NODE_OPTION...]"""

import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import Request, urlopen

POD_PORT, COORDINATOR_PORT, NODE_PORT = 12600, 12610, 12620
POD = f"http://127.0.0.1:{POD_PORT}"
OPERATOR_TOKEN = "operator-token-of-the-released-data-test"
DOCUMENTS = {
    "/profile": "<> <urn:name> 'Profile'@en ; <urn:knows> <fast>, <slow>, <moved>, <missing> .",
    "/fast": "<> <urn:name> 'Fast' .",
}

launcher, archive_name, *node_options = sys.argv[1:]
work_directory = Path(tempfile.mkdtemp())
data_directory = work_directory / "data"
processes = []


class PodHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/slow":
            threading.Event().wait()
        body = DOCUMENTS.get(self.path, "").encode()
        self.send_response(200 if body else 302 if self.path == "/moved" else 404)
        self.send_header("Location", "/fast")
        self.send_header("Content-Type", "text/turtle")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def start_process(*arguments):
    processes.append(subprocess.Popen([launcher, *arguments]))


def kill_last_process():
    process = processes.pop()
    process.kill()
    process.wait()


def send_call(path, method="GET", body=None, headers=None):
    request = Request(f"http://127.0.0.1:{NODE_PORT}{path}", body and json.dumps(body).encode(), headers or {}, method=method)
    for _ in range(60):
        try:
            return urlopen(request)
        except OSError:
            time.sleep(1)
    return urlopen(request)


def start_node():
    start_process(
        "node", "--node-id=only", f"--data-dir={data_directory}/node", f"--port={NODE_PORT}",
        f"--coordinators=127.0.0.1:{COORDINATOR_PORT}", "--log-copies=1", f"--operator-token-file={work_directory}/token",
        "--allowed-origins-only", "--pod-pattern=https://pods.example/*/", *node_options)
    send_call("/readyz")


def update_policy(**fields):
    headers = {"Authorization": f"Bearer {OPERATOR_TOKEN}"}
    update = json.load(send_call("/v1/cluster/policy", headers=headers))
    update["policy"].update(fields)
    (data_directory / "policy.json").write_bytes(send_call("/v1/cluster/policy", "PUT", update, headers).read())


def record_query(query_name, fetch_timeout_ms, event_count):
    """Saves the first event_count events other than previews and progress, and returns the query's path."""
    pattern = f"<{POD}/profile> <urn:knows>? ?person . ?person <urn:name> ?name"
    request = {"query": f"SELECT ?name {{ {pattern} }} ORDER BY STR(?name)", "timeoutMs": 120_000, "fetchTimeoutMs": fetch_timeout_ms}
    (data_directory / f"{query_name}-request.json").write_text(json.dumps(request))
    stream = send_call("/v1/queries", "POST", request, {"Idempotency-Key": f"key-of-the-{query_name}-query"})
    events = (line for line in stream if json.loads(line)["type"] not in ("preview", "progress"))
    (data_directory / f"{query_name}.ndjson").write_bytes(b"".join(next(events) for _ in range(event_count)))
    return stream.headers["Location"]


try:
    (work_directory / "token").write_text(OPERATOR_TOKEN)
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", POD_PORT), PodHandler).serve_forever, daemon=True).start()
    start_process("coordinator", f"--data-dir={data_directory}/coordinator", f"--ensemble=127.0.0.1:{COORDINATOR_PORT}")
    start_node()
    update_policy(allowedOrigins=[POD])
    ended_path = record_query("ended", 1_000, 4)
    (data_directory / "ended-manifest.json").write_bytes(send_call(f"{ended_path}/manifest").read())
    claimed_path = record_query("claimed", 30_000, 3)
    kill_last_process()
    start_node()
    send_call(f"{claimed_path}/results").readline()
    record_query("interrupted", 30_000, 3)
    update_policy(allowedOrigins=[], bearerOrigins=["https://pods.example"], http2Origins=["http://pods.example"])
finally:
    while processes:
        kill_last_process()
shutil.make_archive(archive_name, "zip", data_directory)
