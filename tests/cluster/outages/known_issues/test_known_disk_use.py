"""A job resumes on a file system that has space for its solutions."""

from known_issue import HAS_TRIGGER, assert_exit_promise, mark_known_issue

from saved_job import BESIDE_FILE_OPTIONS, resume_on_small_file_system


@mark_known_issue("a moved job copies a partial file that lies beside FILE", True)
def test_job_with_a_partial_file_beside_the_output_resumes_with_space_for_one_file(cluster):
    process = resume_on_small_file_system(cluster, *BESIDE_FILE_OPTIONS * HAS_TRIGGER)
    assert_exit_promise(process, "No space left on device")
