# Runs a command once the node's follower holds a version, which is kept until the command ends.
# For your own job, copy /opt/treecast into its image.
apiVersion: batch/v1
kind: Job
metadata:
  name: treecast-example
spec:
  template:
    spec:
      restartPolicy: Never
      containers:
        - name: job
          image: treecast
          args: [wait, reference, --version=v1, --timeout=1h, --data-dir=/var/lib/treecast, --, sh, -c,
                 'ls "$TREECAST_PATH"']
          volumeMounts:
            - {name: data, mountPath: /var/lib/treecast}
      volumes:
        - name: data
          hostPath: {path: /var/lib/treecast, type: Directory}
