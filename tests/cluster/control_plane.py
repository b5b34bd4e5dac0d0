"""A real API server and controllers on loopback. No container engine is at hand, so in place of a
kubelet, a pod's command runs as a plain process, with its volumes in folders."""

import base64
import json
import re
import subprocess

from harness import BUILD, PATIENCE, Etcd, flags, free_ports, wait_until


class Kubernetes:
    def __init__(self, lab, etcd: Etcd):
        self.lab = lab
        (port,) = free_ports(1)
        user = {"name": "admin", "user": {"token": "open-sesame"}}
        server = {"server": f"https://127.0.0.1:{port}", "insecure-skip-tls-verify": True}
        config = {
            "clusters": [{"name": "test", "cluster": server}],
            "users": [user],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
            "current-context": "test",
        }
        (lab.folder / "kubeconfig").write_text(json.dumps(config))
        (lab.folder / "tokens").write_text("open-sesame,admin,admin,system:masters\n")
        lab.env |= {
            "KUBECONFIG": str(lab.folder / "kubeconfig"),
            "HOME": str(lab.folder),
            "PATH": f"{BUILD}:{lab.env['PATH']}",
        }
        self.run("openssl", "genrsa", "-out", "accounts.key", "2048")
        options = flags(
            etcd_servers=etcd.url.replace("etcd:", "http:"),
            bind_address="127.0.0.1",
            advertise_address="127.0.0.1",
            secure_port=port,
            endpoint_reconciler_type="none",
            cert_dir="certificates",
            token_auth_file="tokens",
            service_account_issuer="test",
            service_account_key_file="accounts.key",
            service_account_signing_key_file="accounts.key",
            service_cluster_ip_range="10.0.0.0/24",
        )
        api = lab.start("kube-apiserver", *options)

        def ready():
            assert api.running(), api.output
            return self.run("kubectl", "get", "ns", "default", check=False).returncode == 0

        wait_until(ready, "the API server")
        controllers = "serviceaccount,statefulset,disruption,job,deployment,replicaset"
        options = flags(kubeconfig="kubeconfig", secure_port=0, controllers=controllers)
        lab.start("kube-controller-manager", "--leader-elect=false", *options)
        wait_until(lambda: self.get("serviceaccounts")["items"], "the controllers")

    def run(self, *words, check=True, stdin=None):
        done = subprocess.run(
            list(map(str, words)),
            capture_output=True,
            cwd=self.lab.folder,
            env=self.lab.env,
            input=stdin,
            text=True,
            timeout=PATIENCE,
        )
        assert not check or done.returncode == 0, done.stderr
        return done

    def get(self, *words):
        return json.loads(self.run("kubectl", "get", "-o", "json", *words).stdout)

    def pods(self, component, count):
        def all_there():
            pods = self.get("pods", "-l", f"app.kubernetes.io/component={component}")["items"]
            return len(pods) == count and pods

        return [Pod(self, pod) for pod in wait_until(all_there, f"{count} {component} pods")]


class Pod:
    def __init__(self, kubernetes, pod):
        self._kubernetes = kubernetes
        self.name = pod["metadata"]["name"]
        self._labels = pod["metadata"]["labels"]
        (self._container,) = pod["spec"]["containers"]
        self._root = kubernetes.lab.folder / self.name
        self._mounts = [mount["mountPath"] for mount in self._container.get("volumeMounts", [])]
        volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
        for mount in self._container.get("volumeMounts", []):
            folder = self._root / mount["mountPath"].lstrip("/")
            folder.mkdir(parents=True)
            for name, content in self._files(volumes[mount["name"]]):
                (folder / name).write_bytes(content)

    def _files(self, volume):
        if "configMap" in volume:
            data = self._kubernetes.get("configmap", volume["configMap"]["name"])["data"]
            yield from ((name, text.encode()) for name, text in data.items())
        for source in volume.get("projected", {}).get("sources", []):
            data = self._kubernetes.get("secret", source["secret"]["name"])["data"]
            for item in source["secret"]["items"]:
                yield item["path"], base64.b64decode(data[item["key"]])

    def _local(self, words):
        mounted = "|".join(self._mounts) or "(?!)"
        return [re.sub(f"(^|=)({mounted})", rf"\1{self._root}\2", word) for word in words]

    def _value(self, variable):
        path = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath", "")
        label = re.fullmatch(r"metadata.labels\['(.*)'\]", path)
        return self._labels[label[1]] if label else variable.get("value", "")

    def start(self):
        """Pods here share one address, so they cannot have fixed ports."""
        words = self._local(self._container["command"] + self._container["args"])
        words = [word.replace("$(POD_IP)", "127.0.0.1") for word in words]
        words = [word for word in words if not word.startswith("--ports=")]
        words = [re.sub(r"^--listen=0.0.0.0:\d+", "--listen=127.0.0.1:0", word) for word in words]
        env = [f"{v['name']}={self._value(v)}" for v in self._container.get("env", [])]
        self.process = self._kubernetes.lab.start("env", *env, *words)

    def passes(self, probe):
        words = self._local(self._container[probe]["exec"]["command"])
        return self._kubernetes.run(*words, check=False).returncode == 0

    def report_ready(self):
        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}
        words = ["pod", self.name, "--subresource=status", "-p", json.dumps({"status": status})]
        self._kubernetes.run("kubectl", "patch", *words)

    def evict(self):
        """Whether the API server agrees."""
        body = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": self.name}}
        path = f"/api/v1/namespaces/default/pods/{self.name}/eviction"
        words = ["kubectl", "create", "--raw", path, "-f", "-"]
        return self._kubernetes.run(*words, stdin=json.dumps(body), check=False).returncode == 0
