"""A whole job's packets, captured in a network namespace of the test's own."""

import re
import socket
import struct
import threading

import pytest
from harness import Etcd

ETH_P_IP = 0x0800


class Capture(threading.Thread):
    def __init__(self, ignored_port):
        super().__init__(daemon=True)
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        self._socket.bind(("lo", ETH_P_IP))
        self._socket.settimeout(0.2)
        self._ignored_port = ignored_port
        self._stopping = False
        self._packets = bytearray()
        self.start()

    def run(self):
        with self._socket:
            while not self._stopping:
                try:
                    packet = self._socket.recv(1 << 17)
                except TimeoutError:
                    continue
                if self._ignored_port not in struct.unpack_from("!HH", packet, offset=20):
                    self._packets += packet

    def stop(self):
        self._stopping = True
        self.join()
        return self._packets


# 0.0.0.0 leads to this machine, but is not the address that a listener sees, so it counts as
# another machine. The other case shows that the capture would find plain text.
@pytest.mark.parametrize(("host", "readable"), [("0.0.0.0", False), ("127.0.0.1", True)])
def test_only_traffic_within_a_machine_is_readable(own_network, lab, counted, host, readable):
    etcd = Etcd(lab)
    capture = Capture(ignored_port=int(etcd.url.rpartition(":")[2]))
    agents = [lab.agent(etcd.url, f"machine-{i}", host=host, listen="127.0.0.1") for i in range(3)]
    counted.check(lab.train(**counted.options(store=etcd.url, agents=3, workers=3, servers=3)))
    packets = capture.stop()
    # Reports and greetings name the job, and grants name the files.
    job = re.search(r"joining job (\S+)", agents[0].output)[1]
    assert b"nightjar/3" in packets
    assert (job.encode() in packets) == readable
    assert (b"part-0.csv" in packets) == readable
