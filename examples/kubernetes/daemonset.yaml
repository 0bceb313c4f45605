# A follower on every node, which keeps the dataset in the node's /var/lib/treecast. See docs/followers.md.
#   kubectl create secret generic treecast-key --from-file=follower.key=keys/cloud.key
#   kubectl apply --filename daemonset.yaml
# Set the image, --follow and --dataset first. The pods supply each other on TCP port 7400.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: treecast
spec:
  selector:
    matchLabels: {app: treecast}
  template:
    metadata:
      labels: {app: treecast}
    spec:
      automountServiceAccountToken: false
      securityContext: {fsGroup: 7400}
      initContainers:
        # The kubelet creates a host path for root.
        - name: own-data-directory
          image: treecast
          command: [chown, "7400:7400", /var/lib/treecast]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: data, mountPath: /var/lib/treecast}
      containers:
        - name: follower
          image: treecast
          args:
            - receive
            - --follow=an0001:7400
            - --dataset=reference
            - --key=/etc/treecast/follower.key
            - --data-dir=/var/lib/treecast
          ports:
            - {name: followers, containerPort: 7400}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/treecast}
            - {name: key, mountPath: /etc/treecast, readOnly: true}
      volumes:
        - name: data
          hostPath: {path: /var/lib/treecast, type: DirectoryOrCreate}
        - name: key
          secret: {secretName: treecast-key, defaultMode: 0440}
