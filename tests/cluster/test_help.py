"""The examples in --help are commands that the program accepts."""


def test_the_agents_examples_do_not_leave_a_remote_etcd_open_unasked(lab):
    lines = lab.run("agent", "--help").stdout.splitlines()
    examples = [line.split() for line in lines if line.startswith("  nightjar agent ")]
    assert examples
    for words in examples:
        assert {"--store-login", "--store-cert", "--allow-open-store"} & set(words), words
