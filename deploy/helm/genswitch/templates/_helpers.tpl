{{/* The DNS name that stands for all nodes. */}}
{{- define "genswitch.nodeDomain" -}}
{{ .Release.Name }}-node.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The remaining templates take a dictionary with the root context and a role: "node" or "router". */}}
{{- define "genswitch.labels" -}}
{app.kubernetes.io/name: genswitch, app.kubernetes.io/instance: {{ quote .root.Release.Name }}, app.kubernetes.io/component: {{ .role }}}
{{- end }}

{{- define "genswitch.podFields" -}}
{{- $values := get .root.Values .role -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "genswitch.containerFields" -}}
image: {{ required "set image to one built from deploy/Containerfile" .root.Values.image | quote }}
resources: {{ toJson (get .root.Values .role).resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "genswitch.credentialsVolume" -}}
name: credentials
secret:
  secretName: {{ required "set credentialsSecret to a Secret with the files of genswitch credentials create" .root.Values.credentialsSecret | quote }}
  defaultMode: 0440
{{- end }}
