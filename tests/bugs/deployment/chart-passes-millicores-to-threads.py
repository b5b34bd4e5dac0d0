#!/usr/bin/python3
"""serve.cores and agents.cores go both into the pod's CPU request and into a whole-number option.
Kubernetes takes 3500m or 3.5, which is what fits on a node of four cores, and Helm renders it. Each pod
then exits at once, for ever. Nothing says that the values must be whole.

Kind: cannot be deployed
Outside: kubernetes.io/docs/concepts/configuration/manage-resources-containers/#meaning-of-cpu
Cause: --threads in deploy/helm/nightjar/templates/serve.yaml, and --cores in agents.yaml.
--control gives whole cores.
"""

import re

import rig

rig.begin(60)
cores = "3" if rig.CONTROL else "3500m"
values = f"image=i,existingSecret=s,store.url=etcd://e:2379,serve.models.clicks=m,serve.cores={cores},agents.cores={cores}"
chart, helm = f"{rig.ROOT}/deploy/helm/nightjar", f"{rig.ROOT}/.tools/kube-apiserver/bin/helm"
rendered = rig.run("template", "ads", chart, "--set", values, program=helm)
if rendered.code != 0:
    rig.end(0 if "cores" in rendered.err else 2, rendered.last)
refused = []
for name, words in (
    ("--threads", ["serve", "absent"]),
    ("--cores", ["agent", "--store=etcd://no-port", "--state=s"]),
):
    option = re.search(name + r"=[^\s\"]+", rendered.out)[0]
    if name in (result := rig.run(*words, option)).err:
        refused.append(f"{words[0]} {option}: {result.err.strip().splitlines()[0]}")
rig.end(bool(refused), "; ".join(refused) or "both options are taken")
