"""A Run that threads and processes share."""

import multiprocessing
import pickle
from concurrent.futures import ThreadPoolExecutor

import throng


def test_a_forked_process_reads_an_open_run(baseline):
    with throng.Run(baseline) as run:
        expected_count = len(run.read_frame(5))
        context = multiprocessing.get_context("fork")
        counts = context.Queue()
        context.Process(target=lambda: counts.put(len(run.read_frame(5))), daemon=True).start()
        assert counts.get(timeout=120) == expected_count == len(run.read_frame(5))


def test_threads_share_a_run_that_has_no_reader_yet(baseline):
    for _ in range(10):
        with throng.Run(baseline) as run, ThreadPoolExecutor(8) as executor:
            assert {len(frame) for frame in executor.map(run.read_frame, [0] * 16)} == {163}


def test_a_run_can_be_pickled_after_a_read(baseline):
    with throng.Run(baseline) as run:
        expected_count = run.get_tick_count()
        with pickle.loads(pickle.dumps(run)) as copy:
            assert copy.get_tick_count() == expected_count
