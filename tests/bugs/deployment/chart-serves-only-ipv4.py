#!/usr/bin/python3
"""On a cluster whose pods have IPv6 addresses, the chart's agents work, since they follow status.podIP.
The pods of `serve` and `metrics` listen on 0.0.0.0. The kubelet probes a pod's primary address, so a
serving pod never becomes ready and is restarted every half hour, and Prometheus cannot reach the
metrics. No value changes the address. This runs the chart's own commands, and dials as a kubelet would.

Kind: cannot be deployed
Outside: github.com/kubernetes/kubernetes/issues/101324
Cause: --listen in deploy/helm/nightjar/templates/serve.yaml and metrics.yaml.
--control: the pod's address is IPv4.
"""

import re
import socket

import rig

rig.begin(90)
pod = "10.9.0.2" if rig.CONTROL else "fd00::2"
rig.call("ip", "address", "add", pod, "dev", "lo", *["nodad"] * (":" in pod))
rig.write_rows(
    "day.csv", ["click", "site"], ([int(i % 7 < 1 + i % 3), f"s{i % 3}"] for i in range(5000))
)
rig.must("train", "--data", "day.csv", "--format", "csv", "--label", "click", "--out", "m")


def render(template):
    values = (
        "image=i,existingSecret=s,store.url=etcd://e:2379,serve.models.clicks=m,metrics.models={m}"
    )
    chart, helm = f"{rig.ROOT}/deploy/helm/nightjar", f"{rig.ROOT}/.tools/kube-apiserver/bin/helm"
    return rig.must(
        "template", "ads", chart, "--set", values, "-s", f"templates/{template}.yaml", program=helm
    ).out


def answers(port):
    try:
        return socket.create_connection((pod, port), 1).close() is None
    except OSError:
        return False


deaf = []
for command, port in ("serve", 8000), ("metrics", 9750):
    options = re.findall(
        r"--(?:listen|port|threads)=(?:\[[^]]*\])?[^\s,\]\"]*",
        render(command).replace("$(POD_IP)", pod),
    )
    process = rig.start(command, "m", *options)
    if not rig.wait_for(lambda port=port: answers(port), 4):
        if process.code is not None:
            rig.give_up(process.last)
        deaf.append(f"{command} {options[0]}")
rig.end(bool(deaf), f"refused at {pod}: {', '.join(deaf)}" if deaf else f"both answer at {pod}")
