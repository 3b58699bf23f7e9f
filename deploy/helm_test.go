package deploy

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func renderChart(t *testing.T, values string) (string, error) {
	return runProgram(t, "", testcluster.FindTool(t, "helm"), "template", "search", "helm/genswitch", "--kube-version=1.35.0", "--namespace=default",
		"--set=image=genswitch:test,credentialsSecret=credentials,node.backupRoots={s3://backups},node.backupSecret=storage"+values)
}

func TestChartRefusesPlainHTTPByDefault(t *testing.T) {
	_, err := renderChart(t, "")
	require.ErrorContains(t, err, "set router.tlsSecret")
}

func TestKubernetesAcceptsChartUnderRestrictedPolicy(t *testing.T) {
	etcd := testcluster.FindTool(t, "etcd")
	testcluster.RunInParallel(t)
	directory, etcdURL, address := t.TempDir(), "http://"+reserveAddress(t), reserveAddress(t)
	_, err := runProgram(t, "", testcluster.GetBinary(t), "credentials", "create", directory+"/keys")
	require.NoError(t, err)
	startServer(t, etcd, "--data-dir="+directory+"/etcd", "--listen-client-urls="+etcdURL, "--advertise-client-urls="+etcdURL, "--listen-peer-urls=http://"+reserveAddress(t))
	host, port, _ := strings.Cut(address, ":")
	startServer(t, testcluster.FindTool(t, "kube-apiserver"), "--etcd-servers="+etcdURL, "--cert-dir="+directory, "--bind-address="+host, "--secure-port="+port,
		"--advertise-address="+host, "--endpoint-reconciler-type=none", "--service-cluster-ip-range=192.0.2.0/24",
		"--token-auth-file="+writeFile(t, "secret,admin,1,system:masters"), "--service-account-issuer=https://"+address,
		"--service-account-key-file="+directory+"/keys/certificate.pem", "--service-account-signing-key-file="+directory+"/keys/key.pem")
	runKubectl := func(input, arguments string) (string, error) {
		return runProgram(t, input, testcluster.FindTool(t, "kubectl"), append(strings.Fields(arguments), "--kubeconfig=/dev/null", "--cache-dir="+directory,
			"--server=https://"+address, "--token=secret", "--certificate-authority="+directory+"/apiserver.crt", "--warnings-as-errors")...)
	}
	waitUntilSuccess(t, func() error {
		_, err := runKubectl("", "label --overwrite namespace default pod-security.kubernetes.io/warn=restricted")
		return err
	})
	const apply = "apply --dry-run=server --validate=strict -f -"
	for _, values := range []string{",router.tlsSecret=api,node.storageClassName=ssd,node.extraArgs={--log-level=debug}", ",router.allowPlainHTTP=true"} {
		manifests, err := renderChart(t, values)
		require.NoError(t, err)
		// The server's cache of namespaces follows the label with a delay.
		for original, mistake := range map[string]string{"allowPrivilegeEscalation: false": "allowPrivilegeEscalation: true", "startupProbe": "startProbe"} {
			waitUntilSuccess(t, func() error {
				name, _, _ := strings.Cut(mistake, ":")
				if _, err := runKubectl(strings.ReplaceAll(manifests, original, mistake), apply); !strings.Contains(fmt.Sprint(err), name) {
					return fmt.Errorf("the result for %s is: %w", mistake, err)
				}
				return nil
			})
		}
		waitUntilSuccess(t, func() error {
			_, err := runKubectl(manifests, apply)
			return err
		})
	}
}

type container struct {
	Name         string
	Args         []string
	StartupProbe struct{ Exec struct{ Command []string } } `yaml:"startupProbe"`
}

func parseContainers(t *testing.T, manifests string) map[string]container {
	containerByName := map[string]container{}
	for decoder := yaml.NewDecoder(strings.NewReader(manifests)); ; {
		var object struct {
			Spec struct {
				Template struct {
					Spec struct{ Containers []container }
				}
			}
		}
		err := decoder.Decode(&object)
		if err == io.EOF {
			return containerByName
		}
		require.NoError(t, err)
		for _, next := range object.Spec.Template.Spec.Containers {
			containerByName[next.Name] = next
		}
	}
}

// The chart's commands run as local processes, with its paths and addresses replaced.
func TestChartCommandsFormClusterWhoseProbeNeedsEveryNode(t *testing.T) {
	manifests, err := renderChart(t, ",router.allowPlainHTTP=true")
	require.NoError(t, err)
	testcluster.RunInParallel(t)
	containers, binary, credentials := parseContainers(t, manifests), testcluster.GetBinary(t), filepath.Join(t.TempDir(), "credentials")
	addresses, routerAddress := []string{reserveAddress(t), reserveAddress(t), reserveAddress(t)}, reserveAddress(t)
	const nodeDomain = "search-node.default.svc.cluster.local:7710"
	localizeArguments := func(arguments []string, index int) []string {
		return strings.Fields(strings.NewReplacer("$(POD_NAME)."+nodeDomain, addresses[index], nodeDomain, strings.Join(addresses, ","), "0.0.0.0:7710", addresses[index],
			"0.0.0.0:7711", reserveAddress(t), "0.0.0.0:7701", reserveAddress(t), "0.0.0.0:7700", routerAddress, "$(ZONE)", fmt.Sprint("zone-", index),
			"/etc/genswitch/credentials", credentials, "/var/lib/genswitch", t.TempDir(), "/run/genswitch", t.TempDir()).Replace(strings.Join(arguments, " ")))
	}
	_, err = runProgram(t, "", binary, "credentials", "create", credentials)
	require.NoError(t, err)
	var lastNode *exec.Cmd
	for index := range addresses {
		lastNode = startServer(t, binary, localizeArguments(containers["node"].Args, index)...)
	}
	startServer(t, binary, localizeArguments(containers["router"].Args, 0)...)
	_, err = runProgram(t, "", binary, "init", "--credentials="+credentials, "--join="+strings.Join(addresses, ","))
	require.NoError(t, err)

	token, err := os.ReadFile(filepath.Join(credentials, "admin-token"))
	require.NoError(t, err)
	probe := localizeArguments(containers["node"].StartupProbe.Exec.Command[1:], 0)
	for _, arguments := range [][]string{probe, {"cluster", "--check", "--url=http://" + routerAddress, "--token=" + strings.TrimSpace(string(token))}} {
		var output string
		waitUntilSuccess(t, func() (err error) {
			output, err = runProgram(t, "", binary, arguments...)
			return err
		})
		require.Contains(t, output, "zone-2")
	}
	require.NoError(t, lastNode.Process.Kill())
	_, err = lastNode.Process.Wait()
	require.NoError(t, err)
	_, err = runProgram(t, "", binary, probe...)
	require.ErrorContains(t, err, "exit status 1")
}
