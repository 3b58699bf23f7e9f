{{- $context := dict "root" . "role" "node" }}
{{- $labels := include "genswitch.labels" $context }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-node
  labels: {{ $labels }}
spec:
  clusterIP: None
  # Nodes must reach each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: cluster, port: 7710}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{ $labels }}
spec:
  serviceName: {{ .Release.Name }}-node
  replicas: {{ .Values.node.replicas }}
  # No node becomes ready alone. An update still replaces one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7711"}
    spec:
      {{- include "genswitch.podFields" $context | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{ $labels }}
      containers:
        - name: node
          {{- include "genswitch.containerFields" $context | nindent 10 }}
          args:
            - node
            - --data-dir=/var/lib/genswitch/data
            - --mark-dir=/run/genswitch/marks
            - --credentials=/etc/genswitch/credentials
            - --listen=0.0.0.0:7710
            - --metrics-listen=0.0.0.0:7711
            - --advertise=$(POD_NAME).{{ include "genswitch.nodeDomain" . }}:7710
            - --join={{ include "genswitch.nodeDomain" . }}:7710
            - --zone=$(ZONE)
            - --log-format=json
            {{- range .Values.node.backupRoots }}
            - {{ printf "--backup-root=%s" . | quote }}
            {{- end }}
            {{- range .Values.node.extraArgs }}
            - {{ quote . }}
            {{- end }}
          {{- with .Values.node.backupSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports:
            - {name: cluster, containerPort: 7710}
            - {name: metrics, containerPort: 7711}
          # A started node counts as available only once the whole cluster is healthy, so that an update or an eviction
          # never takes a second replica of a partition. The threshold is never reached: a restart would not help.
          startupProbe:
            exec:
              command:
                - /usr/local/bin/genswitch
                - node
                - check
                - --credentials=/etc/genswitch/credentials
                - --join={{ include "genswitch.nodeDomain" . }}:7710
            periodSeconds: 5
            timeoutSeconds: 15
            failureThreshold: 2147483647
          livenessProbe:
            tcpSocket: {port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - {name: data, mountPath: /var/lib/genswitch}
            - {name: marks, mountPath: /run/genswitch}
            - {name: credentials, mountPath: /etc/genswitch/credentials, readOnly: true}
      volumes:
        - {{ include "genswitch.credentialsVolume" $context | indent 10 | trim }}
        # The mark must survive a restart of the container, but not a reboot.
        - {name: marks, emptyDir: {medium: Memory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.node.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.node.storage }}
