# Required: the image that you built from deploy/Containerfile and pushed.
image: ""
imagePullSecrets: []

store:
  # Required: etcd://HOST:PORT,... or etcds://. Not the etcd of Kubernetes itself.
  url: ""
  # Names of Secrets, if etcd needs them.
  caSecret: ""     # With the key ca.crt.
  certSecret: ""   # With tls.crt and tls.key.
  loginSecret: ""  # With login, which holds USER:PASSWORD.
  # Agents refuse an etcd with neither of the last two, unless you trust all who can reach it.
  allowOpen: false

# A Secret whose key `secret` is the cluster's secret. Without it, the chart makes one and keeps it
# through upgrades. Name one if you apply the output of `helm template`, which would change it.
existingSecret: ""

# An existing ServiceAccount for every pod, as roles on EKS need.
serviceAccountName: ""

# These reach every pod, since all must see the input and the model under the same names.
env: []
envFrom: []
volumes: []
volumeMounts: []

# Where the pods of `serve` and `metrics` listen. This takes IPv4 and IPv6. Give 0.0.0.0 if the nodes'
# kernels have no IPv6 at all, as with ipv6.disable=1.
listen: "::"

agents:
  count: 3
  # A request, such as 4 or 3500m. The agent rounds it up.
  cores: 4
  memory: 8Gi
  # Choose a class of local disks: every update is synced to this volume.
  storageClass: ""
  storage: 50Gi
  # How long an evicted agent has to move its copies elsewhere.
  drainSeconds: 120
  # Run the programs that `nightjar run --code` sends, for whoever holds the cluster's secret.
  allowCode: false
  # More options of `nightjar agent`, such as ["--", "python3", "worker.py"].
  args: []
  nodeSelector: {}
  tolerations: []

nightly:
  # The text of a job file. Without one there is no CronJob.
  job: ""
  schedule: "0 2 * * *"
  timeZone: Etc/UTC
  # Replaces the job file's `data`. It is a format of date(1), filled in with the day before the
  # scheduled time, in UTC, whatever the time zone above. The name of a Job made by hand must end
  # in its day, as in rerun-2027-01-31. Escapes in capitals, such as %3D and %2F, are kept.
  data: ""  # Such as s3://logs/%Y-%m-%d/
  deadline: 6h
  # Of a job that failed or was cancelled. To end a night for good, delete its Job, then cancel.
  retries: 3
  # Whose job it is, in the queue. By default, the release's name.
  owner: ""
  resources:
    requests: {cpu: 1, memory: 1Gi}

metrics:
  # Models' folders to serve metrics of. Without any there is no exporter.
  models: []
  port: 9750

serve:
  # Models to score over HTTP, such as {clicks: s3://models/clicks}. Each gets the Service
  # RELEASE-serve-KEY, which answers whoever can reach it.
  models: {}
  # Pods for each model.
  count: 2
  # A request, such as 4 or 3500m. There is a thread for each core or part of one.
  cores: 4
  # Leave room for two versions. A pod copies its model, since mapping needs more locked memory than
  # a stock container runtime allows: see docs/reference/deploy.md.
  memory: 8Gi
  port: 8000
  nodeSelector: {}
  tolerations: []
