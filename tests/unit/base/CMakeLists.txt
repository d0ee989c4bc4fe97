throng_add_test(base throng_base)
