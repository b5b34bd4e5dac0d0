"""A short run of chain.py, and its checks on forged copies of that run's record."""

from copy import deepcopy

import pytest

from chain import parse_options, record_chain  # isort: skip
from chain_checks import CHECKS, Chain, broken
from checks import sums_of_marks
from harness import SANITIZED, Lab
from workload import FIRST_WITNESS, ROWS, mark, salt_of


def events(history, kind):
    return [event for record in history.records for event in record if event["is"] == kind]


def count_a_row_twice(chain, old, new):
    new.dump[ROWS][0, 1] += 1


def land_an_old_step_in_the_model(chain, old, new):
    """It has the same task, attempt and step as the one whose place it takes."""
    ours, theirs = (mark(0, FIRST_WITNESS, salt_of(each.job.id)) for each in (new, old))
    new.dump[FIRST_WITNESS][0, 2] += theirs - ours


def let_a_clock_fall(chain, old, new):
    last = max(events(old, "status"), key=lambda poll: poll["asked"])
    last["clocks"][0][FIRST_WITNESS] = 0


def answer_a_zombie_from_the_new_job(chain, old, new):
    cell = next(cell for read in events(old, "read") for cell in read["cells"] if cell[4] > 0)
    matrix, _, task, _, ticks = cell[:5]
    cell[5] = sums_of_marks(new, task, matrix, ticks, salt_of(new.job.id))[-1]


def acknowledge_a_zombie(chain, old, new):
    zombie = max(old.attempts, key=lambda attempt: len(attempt.sends))
    zombie.sends[zombie.saved - 1]["t"] = chain.shown_at[new.job.id] + 1


def keep_an_old_clock(chain, old, new):
    new.attempts[0].join |= {"attempt": 1, "clocks": [1] * new.job.matrices}


def run_both_jobs(chain, old, new):
    events(old, "status")[-1] |= {"state": "running", "asked": chain.shown_at[new.job.id] + 1}


def give_up_without_a_loss(chain, old, new):
    chain.all("loss")[0]["is"] = "note"


def give_up_early(chain, old, new):
    chain.all("loss")[0]["wait"] = 1000


def start_late(chain, old, new):
    chain.all("loss")[0]["t"] -= 100


def publish_twice(chain, old, new):
    chain.all("published")[0]["versions"] *= 2


def hide_the_continuation(chain, old, new):
    chain.all("published")[0]["continuations"] = []


def claim_more_rows(chain, old, new):
    chain.start_of(new.job.id)["rows"] += 1


def keep_a_step_from_after_the_save_point(chain, old, new):
    """The old job's version of it takes the place of the continuation's."""
    clock = new.attempts[0].join["step"] + new.attempts[0].join["half_saved"]
    ours, theirs = (mark(0, FIRST_WITNESS, clock + salt_of(each.job.id)) for each in (new, old))
    new.dump[FIRST_WITNESS][0, 2] += theirs - ours


def lose_a_saved_row(chain, old, new):
    new.dump[ROWS] = new.dump[ROWS][1:]


def read_before_the_loading(chain, old, new):
    cells = (cell for read in events(new, "read") for cell in read["cells"])
    next(cell for cell in cells if cell[1] > new.job.staleness)[4:] = [0, 0, 0]


def polls_with_a_save_point(history):
    return [poll for poll in history.polls if poll["save_point"]]


def show_too_few_rows(chain, old, new):
    """The save point seems to be made after the job's last step, and to have none."""
    for poll in polls_with_a_save_point(old):
        poll["save_point"] |= {"age_seconds": -1000, "rows": 0}


def show_unsent_rows(chain, old, new):
    for poll in polls_with_a_save_point(old):
        poll["save_point"]["rows"] += old.job.rows


def pass_over_a_save_point(chain, old, new):
    polls_with_a_save_point(old)[-1]["save_point"]["number"] += 1000


def understate_the_loss(chain, old, new):
    chain.entries[new.job.id]["rows_trained_again"] = -1


def leave_a_part(chain, old, new):
    chain.all("published")[0]["save_files"] = ["a-save1-shard0.snapshot"]


def drop_a_step_in_a_resize(chain, old, new):
    events(old, "saved")[0]["steps"] = max(attempt.join["step"] for attempt in new.attempts) + 1


def resize_to_another_number(chain, old, new):
    chain.all("resize")[0]["servers"] += 1


def resize_late(chain, old, new):
    chain.all("resize")[0]["t"] -= 100


FORGERIES = {
    count_a_row_twice: "each_job_keeps_the_five_promises",
    land_an_old_step_in_the_model: "each_job_keeps_the_five_promises",
    let_a_clock_fall: "each_job_keeps_the_five_promises",
    answer_a_zombie_from_the_new_job: "reads_show_their_own_jobs_updates_once",
    acknowledge_a_zombie: "zombies_are_not_acknowledged",
    keep_an_old_clock: "a_continuation_starts_from_its_save_point",
    run_both_jobs: "the_jobs_form_one_line",
    give_up_without_a_loss: "only_a_lost_shard_is_given_up",
    give_up_early: "only_a_lost_shard_is_given_up",
    start_late: "training_goes_on_after_the_wait",
    publish_twice: "the_chain_publishes_one_version",
    hide_the_continuation: "the_chain_publishes_one_version",
}
FORGERIES_OF_SAVE_POINTS = {
    count_a_row_twice: "each_job_keeps_the_five_promises",
    keep_a_step_from_after_the_save_point: "each_job_keeps_the_five_promises",
    lose_a_saved_row: "each_job_keeps_the_five_promises",
    read_before_the_loading: "each_job_keeps_the_five_promises",
    answer_a_zombie_from_the_new_job: "reads_show_their_own_jobs_updates_once",
    claim_more_rows: "a_continuation_starts_from_its_save_point",
    show_too_few_rows: "a_save_point_is_as_new_as_status_says",
    show_unsent_rows: "a_save_point_is_as_new_as_status_says",
    pass_over_a_save_point: "the_newest_save_point_is_used",
    understate_the_loss: "the_report_counts_the_rows_trained_again",
    leave_a_part: "the_chain_publishes_one_version",
}
FORGERIES_OF_RESIZES = {
    count_a_row_twice: "each_job_keeps_the_five_promises",
    keep_a_step_from_after_the_save_point: "each_job_keeps_the_five_promises",
    lose_a_saved_row: "each_job_keeps_the_five_promises",
    read_before_the_loading: "each_job_keeps_the_five_promises",
    drop_a_step_in_a_resize: "a_resize_trains_nothing_again",
    understate_the_loss: "a_resize_trains_nothing_again",
    resize_to_another_number: "each_resize_is_made_as_asked",
    resize_late: "each_resize_is_made_as_asked",
}
RUNS = {
    "never": (["--losses=empty", "--save-every=never"], FORGERIES),
    "1s": (["--losses=empty", "--save-every=1s"], FORGERIES_OF_SAVE_POINTS),
    "resize": (["--resize-to=6"], FORGERIES_OF_RESIZES),
}


def test_every_check_has_a_forgery():
    forged = {check for _, forgeries in RUNS.values() for check in forgeries.values()}
    assert {check.__name__ for check in CHECKS} == forged


@pytest.mark.skipif(SANITIZED, reason="Python cannot load a sanitized module")
@pytest.mark.parametrize("name", RUNS)
def test_a_chain_keeps_its_promises_and_a_forged_one_does_not(name, tmp_path):
    more, forgeries = RUNS[name]
    words = ["--seed=1", "--rounds=0", "--wait=60", *more]
    lab = Lab(tmp_path)
    try:
        run = record_chain(lab, parse_options(words))
    finally:
        lab.close()
    assert broken(Chain(*run)) == {}
    for forge, check in forgeries.items():
        forged = deepcopy(run)
        chain = Chain(*forged)
        forge(chain, *chain.jobs.values())
        assert check in broken(Chain(*forged)), forge.__name__
