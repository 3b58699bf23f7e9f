# Built from deploy/Containerfile, such as registry.example.com/genswitch:v1.0.0. Required.
image: ""
imagePullSecrets: []
# The Secret with the files of "genswitch credentials create". Required.
credentialsSecret: ""
clusterDomain: cluster.local

node:
  # A multiple of the number of zones. Drain a node before you lower this.
  replicas: 3
  storage: 100Gi
  storageClassName: ""
  # The URLs under which admin tokens may read and write backups, such as s3://backups.
  backupRoots: []
  # A Secret whose keys become variables of the nodes, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  backupSecret: ""
  # Without a CPU limit, a rebuild uses the machine's idle cores. The memory limit sizes the node's caches.
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  nodeSelector: {}
  tolerations: []
  extraArgs: []

router:
  replicas: 2
  # A Secret of type kubernetes.io/tls for the API. Required, unless a proxy or mesh ends TLS and you set allowPlainHTTP.
  tlsSecret: ""
  allowPlainHTTP: false
  serviceType: ClusterIP
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []
  extraArgs: []
